#!/usr/bin/env python3
"""Runs all of `make test`, also after a check has failed. The logs go to target/test-logs."""

import json
import os
import re
import shutil
import sys
import time
from pathlib import Path

import cases
from jobs import ROOT, Job, Queue, Result, quoted

LOGS = ROOT / "target/test-logs"
TIMEOUT = "timeout --foreground 300"
LAB = f"{TIMEOUT} target/release/stratus-lab run"
BUILD, TEST_BUILD, PINNED_BUILD, FUZZ_BUILD = "build", "test build", "pinned build", "fuzz build"
# The tests of these packages use real clocks, sockets or signals, so they must not wait for idle time.
REAL_TIME_PACKAGES = {"guard", "lab", "migrate", "rig", "stratus", "wire"}


def builds() -> list[Job]:
    test_build = "cargo test --locked --workspace --no-run --message-format=json-render-diagnostics"
    return [
        # Every job on real processes waits for this one.
        Job(BUILD, "make --no-print-directory build", cores=1),
        Job(TEST_BUILD, test_build, then=test_programs),
        Job(PINNED_BUILD, "scripts/try-hand-over.sh build"),
        Job(FUZZ_BUILD, "scripts/fuzz.sh build"),
    ]


def lints() -> list[Job]:
    names = ["format", "file_lengths", "import_circles", "planted_bugs", "python", "dependencies"]
    return [
        *(Job(f"lint {name}", f"scripts/lint.sh {name}") for name in names),
        # These share a folder, and so a lock, with the tests' build.
        Job("lint clippy", "scripts/lint.sh clippy", after=[TEST_BUILD]),
        Job("tests of the documentation", "cargo test --locked --workspace --doc", after=["lint clippy"]),
        Job("tests of the queue", "python3 -m unittest discover -s scripts/checks", cores=1),
    ]


def test_programs(build: Result) -> list[Job]:
    """What `cargo test --workspace` would run one after another."""
    jobs = []
    for line in build.output().splitlines():
        message = json.loads(line) if line.startswith("{") else {}
        if message.get("executable") and message["profile"]["test"]:
            package, target = Path(message["manifest_path"]).parent, message["target"]
            name = f"tests of {package.name}: {target['kind'][0]} {target['name']}"
            command = f"cd {quoted(package)} && CARGO_MANIFEST_DIR=$PWD {quoted(message['executable'])}"
            jobs.append(Job(name, command, cores=4 if package.name in REAL_TIME_PACKAGES else 0, pinned=True))
    # These have single tests that take a minute.
    return sorted(jobs, key=lambda job: not re.match(r"tests of (sim|cluster|node|rib|stratus):", job.name))


def scenarios() -> list[Job]:
    # The lab has CUBIC. A few scenarios also run with a congestion control that keeps little in flight.
    available = Path("/proc/sys/net/ipv4/tcp_available_congestion_control").read_text().split()
    text = (Path(__file__).parent / "scenarios.txt").read_text()
    jobs = []
    for line in text.replace("OTHER_TCP", "bbr" if "bbr" in available else "reno").splitlines():
        if not line.startswith("#"):
            cores, name, *options = line.split()
            command = " ".join([LAB, f"scenarios/{name}.toml", *options])
            jobs.append(Job(" ".join([name, *options]), command, int(cores), after=[BUILD]))
    return jobs


def scripts() -> list[Job]:
    # The tests' build of the program has the planted bugs, so they need no build of their own.
    planted = f"STRATUS_BIN=target/debug/stratus {LAB} scenarios/planted.toml"
    fuzz_targets = len(list((ROOT / "testing/fuzz/fuzz_targets").glob("*.rs")))
    return [
        Job("audit", f"STRATUS_LAB=audit-$$ {TIMEOUT} testing/audit/run three bad", 3, after=[BUILD]),
        Job("planted", planted, 6, after=[BUILD, TEST_BUILD]),
        Job("pinned hand-over", f"{TIMEOUT} scripts/try-hand-over.sh", 4, after=[BUILD, PINNED_BUILD]),
        Job("separate machines", "scripts/try-separate-machines.sh", 4, after=[BUILD]),
        Job("tutorial", "scripts/tutorial.sh", 1, after=[BUILD]),
        Job("open lab", "scripts/try-open-lab.sh", 1, after=[BUILD]),
        Job("fuzz", "scripts/fuzz.sh 10", fuzz_targets, after=[FUZZ_BUILD]),
    ]


def all_jobs() -> list[Job]:
    guards = [case.job([BUILD], [TEST_BUILD]) for case in cases.listed() if case.state == "guard"]
    jobs = builds() + lints() + scripts() + scenarios() + guards
    if os.geteuid() == 0:
        return jobs
    print("audit and cases: SKIPPED, as they need root")
    return [job for job in jobs if job not in guards and job.name != "audit"]


def counts(result: Result) -> tuple[int, int]:
    """How many passed and failed. Rust's tests count one by one, but only the status says whether a job failed."""
    passed, failed = 1, 0
    if totals := re.findall(r"(?m)^test result: \w+\. (\d+) passed; (\d+) failed", result.output()):
        passed, failed = (sum(map(int, column)) for column in zip(*totals, strict=True))
    return (passed, 0) if result.status == 0 else (passed if totals else 0, max(1, failed))


def failure(result: Result, lines: int) -> str:
    # Cargo's list of what it built would hide the compiler's errors.
    tail = [line for line in result.output().splitlines() if not line.startswith('{"reason"')][-lines:]
    return "\n".join([*tail, f"FAILED  {result.job.name}; repeat it with: {result.job.command}"])


def main() -> int:
    # Everything is built once, so the compiler's incremental state would only fill the disk.
    os.environ["CARGO_INCREMENTAL"] = "0"
    # A plain `cargo test` draws fresh seeds for the property tests.
    os.environ["PROPTEST_RNG_SEED"] = "1"
    shutil.rmtree(LOGS, ignore_errors=True)
    began = time.monotonic()
    passed, failed, failures = 0, 0, []
    for result in Queue(all_jobs(), LOGS).results():
        skipped = re.search(r"(?m)^.*: SKIPPED, .*$", result.output())
        if result.status == 0 and skipped:
            print(skipped[0], flush=True)
            continue
        job_passed, job_failed = counts(result)
        passed, failed = passed + job_passed, failed + job_failed
        if result.status == 0:
            times = f"{result.seconds:.0f} s, {result.processor_seconds:.0f} of processor time"
            print(f"{time.monotonic() - began:4.0f} s  ok  {result.job.name} ({times})", flush=True)
        elif result.status is not None:
            failures.append(result)
            print(failure(result, 60), flush=True)
    # Whoever sees only the end of the output should still see why.
    for result in failures:
        print(failure(result, 30))
    print(f"{passed} passed, {failed} failed")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
