#!/bin/sh
# Installs what one of the Makefile's goals needs and this machine lacks, or says what that is.
set -eu
PATH=$PATH:/usr/sbin:/sbin

# Each is a program or a file, and the Debian package that has it.
needs="cc:build-essential ip:iproute2 nft:nftables"
if [ "$1" = test ]; then
    needs="$needs bgpdump:bgpdump curl:curl jq:jq patch:patch promtool:prometheus socat:socat sysctl:procps"
    needs="$needs chromium:chromium c++:build-essential go:golang-go python3:python3 pip3:python3-pip"
    needs="$needs bird:bird2 /usr/lib/frr/bgpd:frr gobgpd:gobgpd exabgp:exabgp pmbmpd:pmacct stayrtr:stayrtr"
elif [ "$1" = audit ]; then
    needs="$needs go:golang-go"
elif [ "$1" = cases ]; then
    needs="$needs bird:bird2 go:golang-go python3:python3 rsyslogd:rsyslog"
elif [ "$1" = fuzz ]; then
    needs="$needs c++:build-essential"
elif [ "$1" = guest ]; then
    needs="$needs bc:bc bison:bison busybox:busybox-static cpio:cpio flex:flex go:golang-go python3:python3 sysctl:procps"
    needs="$needs qemu-system-x86_64:qemu-system-x86 xz:xz-utils /usr/include/libelf.h:libelf-dev"
    needs="$needs /usr/src/linux-source-6.12.tar.xz:linux-source-6.12"
elif [ "$1" = image ]; then
    needs="$needs bird:bird2 buildah:buildah curl:curl debootstrap:debootstrap dnsmasq:dnsmasq-base openssl:openssl"
    needs="$needs python3:python3 sysctl:procps"
elif [ "$1" = scale ]; then
    needs="$needs python3:python3"
elif [ "$1" = bench ]; then
    needs="$needs bird:bird2 /usr/lib/frr/bgpd:frr git:git python3:python3"
fi

if ! command -v cargo >/dev/null; then
    echo "Rust is missing. Install 1.95 or later from https://rustup.rs" >&2
    exit 1
fi
if [ "$1" = test ] && ! { cargo fmt --version && cargo clippy --version; } >/dev/null 2>&1; then
    rustup component add rustfmt clippy || {
        echo "rustfmt or clippy is missing. Run: rustup component add rustfmt clippy" >&2
        exit 1
    }
fi

# Unoptimised, it builds in a third of the time, and is quick enough.
if [ "$1" = test ] && ! cargo deny --version >/dev/null 2>&1; then
    CARGO_PROFILE_DEV_DEBUG=false cargo install --locked --debug cargo-deny@0.22.3
fi

# Debian has no API server.
kubernetes=$PWD/target/image/kubernetes
if [ "$1" = image ] && ! (PATH=$PATH:$kubernetes/bin && command -v kube-apiserver >/dev/null); then
    micromamba create -qy -p "$kubernetes" -c conda-forge kubernetes-server=1.34 kubernetes-client=1.34 etcd || {
        echo "Install micromamba, or put etcd, kubectl and Kubernetes' servers on PATH." >&2
        exit 1
    }
fi

missing=
for need in $needs; do
    command -v "${need%%:*}" >/dev/null || [ -f "/${need%%:*}" ] || missing="$missing ${need#*:}"
done
[ -n "$missing" ] || exit 0

as_root() {
    if [ "$(id -u)" = 0 ]; then "$@"; elif [ -t 0 ]; then sudo "$@"; else sudo -n "$@"; fi
}

echo "Installing$missing"
# One unreachable source fails the update, though the others may have all that we need.
as_root apt-get update -qq || true
# shellcheck disable=SC2086
as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends $missing || {
    echo "Some packages are missing. As root, run: apt-get install$missing" >&2
    exit 1
}
