#!/usr/bin/env python3
"""Runs the benchmarks, and updates the documents after every run, so it can be stopped at any time."""

import argparse
import json
import math
import os
import random
import re
import subprocess
import sys
import time
from pathlib import Path

import render
import results
from results import ROOT, TURNS, Record
from rows import (
    COMPARED,
    EARLIER,
    FIRST,
    FIRST_LAB,
    OTHERS,
    ROWS,
    TABLES,
    TENTH,
    TIME,
    UPGRADE,
    UPGRADE_FROM,
)

WORK = ROOT / "target/bench"
CUT_OFF_S, OTHERS_CUT_OFF_S = 900, 150


def present_commit() -> str:
    """The last commit that changed anything on which a figure depends."""

    def git(*words: str) -> str:
        code = ["Cargo.lock", "Cargo.toml", "crates", "scenarios", "testing/lab", "testing/rig"]
        return subprocess.check_output(["git", *words, "--", *code], cwd=ROOT, text=True).strip()

    return git("log", "-1", "--format=%h", "--abbrev=8") + ("-changed" if git("status", "--porcelain") else "")


def build_earlier(commit: str) -> None:
    tree = WORK / commit
    if not tree.exists():
        archive = subprocess.check_output(["git", "archive", f"--prefix={commit}/", commit], cwd=ROOT)
        subprocess.run(["tar", "-x"], input=archive, cwd=WORK, check=True)
    build = "cargo build --release --locked --target-dir target -p stratus -p stratus-lab"
    subprocess.run(build.split(), cwd=tree, check=True)


def steal_s() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def lab_command(run: Record) -> list[str]:
    name, *options = run.scenario.split()
    lab = program = ROOT
    if run.program in EARLIER:
        lab, program = WORK / FIRST_LAB if run.program == FIRST else ROOT, WORK / run.commit
    elif run.program != "stratus":
        options += ["--target", run.program]
    elif name == UPGRADE:
        program = WORK / UPGRADE_FROM
    ours = os.environ.get("STRATUS_BIN", f"{ROOT}/target/release/stratus")
    first = ours if program == ROOT else f"{program}/target/release/stratus"
    return [
        *["env", f"STRATUS_BIN={first}", f"STRATUS_SECOND_BIN={ours}"],
        f"{lab}/target/release/stratus-lab",
        *["run", f"{lab}/scenarios/{name}.toml", "--seed", str(run.seed), *options],
    ]


def read_report(run: Record, path: Path) -> None:
    report = json.loads(path.read_text())
    broken = "; ".join(f"{it['promise']} {it['detail']}" for it in report["violations"])
    trouble = report.get("skipped", broken)
    run.verdict = "passed" if report["passed"] and not trouble else f"failed: {trouble[:300]}"
    run.sessions_lost, run.peak_mib = report["sessions_lost"], round(report["peak_node_rss_mib"])
    phases = {phase["name"]: phase for phase in report["phases"]}
    for row in ROWS:
        for scenario, phase, field in row.figures():
            if scenario == run.scenario and field in phases.get(phase, {}):
                run.phases.setdefault(phase, {})[field] = float(f"{phases[phase][field]:.4g}")


def read_progress(run: Record, log: str, verdict: str) -> None:
    """Notes how far a run got that wrote no report."""
    run.verdict = f"{verdict}: {' '.join(log.split())[-200:]}"
    phase = ""
    for line in log.splitlines():
        if re.fullmatch(r"[a-z0-9-]+", line):
            phase = line
        elif converged := re.search(r"converged after ([\d.]+) s", line):
            run.phases[phase] = {TIME: float(converged[1])}


def report_path(run: Record) -> Path:
    return WORK / (re.sub(r"\W+", "-", f"{run.scenario} {run.program} {run.seed}") + ".json")


def measure(scenario: str, program: str, commit: str, seed: int, cut_off_s: int = CUT_OFF_S) -> Record:
    """One run. Its log and its full report stay in `WORK`."""
    run = Record(scenario, program, EARLIER.get(program, commit), seed)
    report = report_path(run)
    log = report.with_suffix(".log")
    report.unlink(missing_ok=True)
    limit = ["timeout", "--foreground", "--kill-after=10", str(OTHERS_CUT_OFF_S if program in OTHERS else cut_off_s)]
    command = [*limit, *lab_command(run), "--json", str(report)]
    start, steal_before_s = time.monotonic(), steal_s()
    with log.open("w") as output:
        done = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, check=False)
    run.took_s, run.steal_s = round(time.monotonic() - start), round(steal_s() - steal_before_s)
    if report.exists():
        read_report(run, report)
    else:
        read_progress(run, log.read_text(), "cut off" if done.returncode == 124 else "failed")
    return run


def plan(sets: list[str]) -> list[tuple[str, str, int]]:
    """Scenario, program and seed of each run. Everything runs once before anything runs twice."""
    scenarios = dict.fromkeys(it.scenario for name in sets for row in TABLES[name] for it in row.figures())
    first_seed = random.randrange(10_000, 100_000)
    return [
        (scenario, program, first_seed + turn)
        for turn in range(TURNS)
        for scenario in scenarios
        for program in ["stratus", *COMPARED.get(scenario, [])]
        if turn == 0 or program not in OTHERS or scenario == TENTH
    ]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sets", nargs="*", help=f"any of {', '.join(TABLES)}; by default, all")
    parser.add_argument("--minutes", type=float, default=math.inf, help="start no run after this time")
    args = parser.parse_args()
    if unknown := set(args.sets) - set(TABLES):
        parser.error(f"there is no set called {unknown.pop()}; choose from {', '.join(TABLES)}")
    runs, commit = plan(args.sets or list(TABLES)), present_commit()
    WORK.mkdir(parents=True, exist_ok=True)
    for name in EARLIER.keys() & {program for _, program, _ in runs}:
        build_earlier(EARLIER[name])
    if any(program == FIRST for _, program, _ in runs):
        build_earlier(FIRST_LAB)
    if any(scenario == UPGRADE for scenario, _, _ in runs):
        build_earlier(UPGRADE_FROM)
    deadline = time.monotonic() + 60 * args.minutes
    print(f"{len(runs)} runs, with their logs in {WORK}", flush=True)
    # A virtual machine is slow to touch memory for the first time, so this run is not recorded.
    measure("kestrel --until join", "stratus", commit, 1)
    all_passed = True
    for scenario, program, seed in runs:
        if time.monotonic() > deadline:
            break
        run = measure(scenario, program, commit, seed)
        print(run.line(), flush=True)
        results.append(run)
        render.main()
        all_passed &= run.verdict == "passed" or program != "stratus"
    return 0 if all_passed else 1


if __name__ == "__main__":
    sys.exit(main())
