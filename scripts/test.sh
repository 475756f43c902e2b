#!/bin/bash
# Runs every check, test and small scenario, also after one has failed. Logs go to target/test-logs.
set -u
cd "$(dirname "$0")/.." || exit 1

# The lab has CUBIC. A few scenarios also run with a congestion control that keeps little in flight.
other_tcp=$(grep -ow bbr /proc/sys/net/ipv4/tcp_available_congestion_control || echo reno)

# Each is the name of a scenario, and any options for it.
scenarios=(
    poison noisy-neighbour
    migrate
    maintenance deaths power narrow backbone "takeover --signed" "partition --steering routed"
    interop interop-services vpn half-dead sites partition hostile pause restart rack-loss full-links takeover slow-client flap add-path places
    "smoke --nodes 16"
    "takeover --tcp $other_tcp" "restart --tcp $other_tcp"
    services-small
    talking
    grow balance
    floods
    carrier-small
    data-centre-small
    hand-over
    roles "agree-roles --target bird"
    blackout
    bmp
    bfd next-hop
    rpki-small
    igp-small
    "rack-loss --fabric frr-racks,frr-spine,two-routers"
    "half-broken --part door-deaf --part follower-large --part one-connection"
    "half-broken --nodes 6 --part leaders-zone-deaf --part between-zones"
    "half-broken --nodes 6 --steering routed --part zone-deaf --part near-rack-cut"
    # The shortest come last, so that no cores wait for a long one.
    agree "agree --target bird" agree-dump "agree-dump --target bird"
    smoke "smoke --nodes 1"
)
max_lines=800
scenario_timeout_s=300
# Scenarios have real hold timers, so they must not starve each other.
cores_per_scenario=8

# Everything is built once, so the compiler's incremental state would only fill the disk.
export CARGO_INCREMENTAL=0
# A plain `cargo test` draws fresh seeds for the property tests.
export PROPTEST_RNG_SEED=1

logs=target/test-logs
rm -rf "$logs"
mkdir -p "$logs"

# Runs a command, and leaves a file that says whether it passed.
check() {
    local name=$1 start=$SECONDS
    local log=$logs/${name// /}
    shift
    if "$@" >"$log.log" 2>&1; then
        grep -m 1 ': SKIPPED, ' "$log.log" && return
        touch "$log.passed"
        echo "ok      $name ($((SECONDS - start)) s)"
    else
        printf '%s\n' "$(tail -n 60 "$log.log")" "FAILED  $name; repeat it with: $*" | tee "$log.failed"
        return 1
    fi
}

no_long_files() {
    find . -name target -prune -o -name '*.rs' -exec wc -l {} + |
        awk -v max=$max_lines '$1 > max && $2 != "total" { print; long = 1 } END { exit long }'
}

# Planting them takes too long to do here, so they would go stale unnoticed.
planted_bugs_apply() {
    local file
    for file in testing/sim/teeth/{,old-bugs/}*.patch; do
        patch --dry-run --force --fuzz 0 -p1 <"$file" || { echo "$file needs updating"; return 1; }
    done
}

# The advisories are left to a plain `cargo deny check`, as they have to be downloaded.
dependencies_are_allowed() {
    cargo fetch --locked && cargo deny --offline --log-level error check bans licenses sources
}

# Only the files that are listed: the older ones predate these checks.
python_is_clean() {
    local tools=target/python-tools files sources
    pip3 install --quiet --upgrade --target $tools ruff==0.17.9 mypy==2.5.0 || return
    mapfile -t files < <(grep -v '^#' scripts/linted-python.txt)
    mapfile -t sources < <(grep -v -e '^#' -e '^testing/' scripts/linted-python.txt)
    $tools/bin/ruff check --no-cache "${files[@]}" || return
    [ ${#sources[@]} = 0 ] || PYTHONPATH=$tools python3 -m mypy --strict --cache-dir=/dev/null "${sources[@]}"
}

short_audit() {
    [ "$(id -u)" = 0 ] || { echo "audit: SKIPPED, as it needs root"; return; }
    STRATUS_LAB=audit-$$ timeout --foreground $scenario_timeout_s testing/audit/run three bad
}

guarding_cases() {
    [ "$(id -u)" = 0 ] || { echo "cases: SKIPPED, as they need root"; return; }
    CASE_LOGS=$logs/cases testing/cases/run guard
}

run_scenarios() {
    local at_once=$(($(nproc) / cores_per_scenario)) scenario name options
    for scenario in "${scenarios[@]}"; do
        while [ "$(jobs -rp | wc -l)" -ge $((at_once > 0 ? at_once : 1)) ]; do wait -n; done
        read -r name options <<<"$scenario"
        # shellcheck disable=SC2086
        check "$scenario" timeout --foreground $scenario_timeout_s \
            target/release/stratus-lab run "scenarios/$name.toml" $options &
    done
    wait
}

# The sum of one column of cargo's "test result" lines.
cargo_tests() {
    awk -v column="$1" '/^test result:/ { sum += $column } END { print sum + 0 }' "$logs/tests.log"
}

check rustfmt cargo fmt --all --check
check "file lengths" no_long_files
check "import circles" scripts/import_circles.py
check "planted bugs" planted_bugs_apply
# No build keeps all cores busy by itself, and nor do the tests.
check build make --no-print-directory build &
check python python_is_clean &
check "pinned build" scripts/try-hand-over.sh build &
check "fuzz build" scripts/fuzz.sh build &
check clippy cargo clippy --locked --workspace --all-targets -- -D warnings
check "test build" cargo test --locked --workspace --no-run
check tests scripts/cargo-tests.sh
wait
check dependencies dependencies_are_allowed
check fuzz scripts/fuzz.sh 10
if [ -e "$logs/build.passed" ]; then
    check cases guarding_cases
    # These two mostly wait, so they need no cores of their own.
    check audit short_audit &
    check tutorial scripts/tutorial.sh &
    check "open lab" scripts/try-open-lab.sh
    check "separate machines" scripts/try-separate-machines.sh
    check "pinned hand-over" timeout --foreground $scenario_timeout_s scripts/try-hand-over.sh &
    (run_scenarios)
    wait
    # The tests' build of the program has the planted bugs, so this needs no build of its own.
    check planted env STRATUS_BIN=target/debug/stratus timeout --foreground $scenario_timeout_s \
        target/release/stratus-lab run scenarios/planted.toml
fi

# Whoever sees only the end of the output should still see why.
find "$logs" -name '*.failed' -exec tail -q -n 30 {} +

# The tests count one by one. Their step counts only if it failed with no test to blame.
# Whether it failed is for cargo's status to say, as anything can write into its output.
failed_tests=0
[ -e "$logs/tests.passed" ] || failed_tests=$(cargo_tests 6)
rm -f "$logs/tests.passed"
[ "$failed_tests" = 0 ] || rm -f "$logs/tests.failed"
passed=$(($(find "$logs" -name '*.passed' | wc -l) + $(cargo_tests 4)))
failed=$(($(find "$logs" -name '*.failed' | wc -l) + failed_tests))
echo "$passed passed, $failed failed"
[ "$failed" = 0 ]
