#!/bin/bash
# Usage: try-upgrade.sh OLD NEW, with two builds of `stratus`. Starts a cluster from the first, and
# restarts its nodes from the second, under load and faults. The lab judges every promise.
set -euo pipefail
old=$(realpath "$1") new=$(realpath "$2")
cd "$(dirname "$0")/.."
folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT
export STRATUS_BIN=$folder/stratus
ln -s "$old" "$STRATUS_BIN"

# The lab names each phase as it begins, and by the first all nodes run.
target/release/stratus-lab run scenarios/upgrade.toml 2>&1 | while IFS= read -r line; do
    [ "$line" != load ] || ln -sf "$new" "$STRATUS_BIN"
    echo "$line"
done
[ "$(readlink "$STRATUS_BIN")" = "$new" ]
