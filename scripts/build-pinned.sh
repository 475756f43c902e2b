#!/bin/bash
# build-pinned.sh COMMIT: builds an earlier release as target/pinned/stratus-COMMIT, unless that is there already.
set -euo pipefail
cd "$(dirname "$0")/.."
pin=${1:?give the whole hash of a commit}
program=target/pinned/stratus-$pin

if [ ! -x "$program" ]; then
    tree=$(mktemp -d)
    trap 'rm -rf "$tree"' EXIT
    git archive "$pin" | tar -x -C "$tree"
    CARGO_TARGET_DIR=$tree/target CARGO_INCREMENTAL=0 CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_OPT_LEVEL=1 \
        cargo build --quiet --release --locked -p stratus --manifest-path "$tree/Cargo.toml"
    install -D "$tree/target/release/stratus" "$program"
fi
# It was built from an archive, without .git.
"$program" --version | grep -F "(${pin:0:8})"
