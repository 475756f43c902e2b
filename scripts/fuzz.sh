#!/bin/bash
# Runs every fuzz target side by side, for so many seconds. What they learn stays in target/fuzz, and
# so does any input that fails. It needs neither a nightly compiler nor cargo-fuzz. With `build` for the seconds, it only builds.
set -eu
cd "$(dirname "$0")/.."
seconds=${1:?give the number of seconds}

# Naming the target keeps the coverage counters out of build scripts, which could not be linked with them.
host=$(rustc -vV | sed -n 's/^host: //p')
flags="--cfg fuzzing -Cdebug-assertions -Cpasses=sancov-module"
for option in level=4 inline-8bit-counters pc-table trace-compares; do
    flags="$flags -Cllvm-args=-sanitizer-coverage-$option"
done
RUSTFLAGS=$flags cargo build --release --locked --manifest-path testing/fuzz/Cargo.toml \
    --target "$host" --target-dir target/fuzz
[ "$seconds" != build ] || exit 0

declare -A running
for source in testing/fuzz/fuzz_targets/*.rs; do
    name=$(basename "$source" .rs)
    mkdir -p "target/fuzz/corpus/$name"
    "target/fuzz/$host/release/$name" -max_total_time="$seconds" -timeout=20 \
        -artifact_prefix="target/fuzz/$name-" "target/fuzz/corpus/$name" >"target/fuzz/$name.log" 2>&1 &
    running[$name]=$!
done
status=0
for name in "${!running[@]}"; do
    if wait "${running[$name]}"; then
        echo "$name: $(tail -n 1 "target/fuzz/$name.log")"
    else
        tail -n 40 "target/fuzz/$name.log"
        status=1
    fi
done
exit $status
