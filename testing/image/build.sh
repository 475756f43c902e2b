#!/bin/sh
# Builds packaging/Dockerfile with buildah, and unpacks the image into target/image/root.
#
# It needs no image registry. The two base images are stand-ins, made from this machine's Debian mirror and Rust.
set -eu
cd "$(dirname "$0")/../.."
work=$PWD/target/image
mkdir -p "$work/tmp"
# buildah keeps its cache mounts there.
export TMPDIR="$work/tmp"
buildah="buildah --root $work/storage --runroot $work/run --storage-driver overlay --storage-opt overlay.skip_mount_home=true"
# This needs no container runtime.
export BUILDAH_ISOLATION=chroot

if ! $buildah inspect --type image rust:1.95-bookworm >/dev/null 2>&1; then
    # shellcheck disable=SC2016
    mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Label: Debian' | head -n 1)
    rm -rf "$work/debian"
    # It leaves /proc mounted.
    unshare --mount debootstrap --variant=minbase bookworm "$work/debian" "$mirror" >/dev/null
    base=$($buildah from scratch)
    $buildah add --quiet "$base" "$work/debian" /
    rm -rf "$work/debian"
    $buildah config --env PATH=/usr/sbin:/usr/bin "$base"
    $buildah commit --quiet "$base" debian:bookworm-slim
    $buildah run "$base" sh -c 'apt-get update -qq && apt-get install -qq --no-install-recommends gcc libc6-dev' >/dev/null
    $buildah config --env PATH=/rust/bin:/usr/bin --env CARGO_HOME=/cargo --env CARGO_NET_OFFLINE=true \
        --env CARGO_PROFILE_RELEASE_LTO=off --env CARGO_PROFILE_RELEASE_INCREMENTAL=true "$base"
    $buildah commit --quiet --rm "$base" rust:1.95-bookworm
fi

cargo fetch --locked
$buildah build --pull-never --file packaging/Dockerfile --ignorefile packaging/Dockerfile.dockerignore \
    --volume "$(rustc --print sysroot):/rust:ro" --volume "${CARGO_HOME:-$HOME/.cargo}/registry:/cargo/registry" --tag stratus .
container=$($buildah from --pull-never stratus)
rm -rf "$work/root"
cp -a "$($buildah mount "$container")" "$work/root"
$buildah rm "$container" >/dev/null
$buildah rmi --prune >/dev/null
