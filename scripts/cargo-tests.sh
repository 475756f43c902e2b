#!/bin/bash
# Runs what `cargo test --workspace` would, but several test programs at once, as each ends with a few
# long tests that leave most cores idle. The output of each stays together.
set -u -o pipefail
cd "$(dirname "$0")/.." || exit 1

run_one() {
    local output status
    output=$(cd "$1" && CARGO_MANIFEST_DIR=$1 "$2" 2>&1)
    status=$?
    flock "$0" cat <<<"Running $2"$'\n'"$output"
    [ $status = 0 ]
}
export -f run_one

status=0
cargo test --locked --workspace --no-run --message-format=json |
    jq -r 'select(.profile.test and .executable) | (.manifest_path | rtrimstr("/Cargo.toml")), .executable' |
    xargs -d '\n' -n 2 -P $((($(nproc) + 7) / 8)) bash -c 'run_one "$@"' "$PWD/Cargo.toml" || status=1
cargo test --locked --workspace --doc || status=1
exit $status
