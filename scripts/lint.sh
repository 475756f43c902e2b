#!/bin/bash
# lint.sh [NAME...]: the checks of `make test` that only read the code. Without a name, all of them.
set -eu -o pipefail
cd "$(dirname "$0")/.."

format() {
    cargo fmt --all --check
}

clippy() {
    cargo clippy --locked --workspace --all-targets -- -D warnings
}

file_lengths() {
    find . -name target -prune -o -name '*.rs' -exec wc -l {} + |
        awk '$1 > 800 && $2 != "total" { print; long = 1 } END { exit long }'
}

import_circles() {
    scripts/import_circles.py
}

# Planting them takes too long to do here, so they would go stale unnoticed.
planted_bugs() {
    local file status=0
    for file in testing/sim/teeth/{,old-bugs/}*.patch; do
        patch --silent --dry-run --force --fuzz 0 -p1 <"$file" || { echo "$file needs updating"; status=1; }
    done
    return $status
}

# The advisories are left to a plain `cargo deny check`, as they have to be downloaded.
dependencies() {
    cargo fetch --locked
    cargo deny --offline --log-level error check bans licenses sources
}

python() {
    local tools=target/python-tools files sources
    pip3 install --quiet --upgrade --target $tools ruff==0.17.9 mypy==2.5.0
    mapfile -t files < <(find * -name target -prune -o -name '*.py' -print | grep -vxFf scripts/unlinted-python.txt)
    mapfile -t sources < <(printf '%s\n' "${files[@]}" | grep -v -e '^testing/' -e '/test_[^/]*$')
    $tools/bin/ruff check --no-cache "${files[@]}"
    PYTHONPATH=$tools python3 -m mypy --strict --cache-dir=/dev/null "${sources[@]}"
}

[ $# -gt 0 ] || set -- format file_lengths import_circles planted_bugs dependencies python clippy
for name in "$@"; do "$name"; done
