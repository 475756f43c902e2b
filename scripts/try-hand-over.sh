#!/bin/bash
# Builds the last release, and moves live sessions from it to the present one and back, under churn and faults.
# The lab judges every promise.
# With the argument `build`, it only builds. That is needed once, and is kept in target/pinned.
set -euo pipefail
cd "$(dirname "$0")/.."
pin=1a59e251eb94c1908e44eaf4ea5aba39f8677a3f
old=$PWD/target/pinned/stratus-$pin

if [ ! -x "$old" ] && ! git cat-file -e "$pin^{commit}"; then
    echo "hand-over: SKIPPED, as it needs a clone whose history has commit $pin"
    exit
fi
scripts/build-pinned.sh $pin
[ "${1:-}" != build ] || exit 0

status=0
said=$(STRATUS_BIN=$old STRATUS_SECOND_BIN=$PWD/target/release/stratus \
    target/release/stratus-lab run scenarios/hand-over.toml --signed "$@" 2>&1) || status=$?
echo "$said"
[ $status = 0 ] || exit $status
if [ "$(grep -o ', protocol [0-9]*$' <<<"$said" | sort -u | wc -l)" != 2 ]; then
    echo "The two programs speak the same protocol, so this has shown too little." >&2
    exit 1
fi
