#!/usr/bin/env python3
"""Runs sets of measurements, the most important first, and updates the page after every run.

So it can be stopped at any time. A run that fails is kept too, and the page says so.
"""

import argparse
import json
import math
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

import results
from results import ROOT

BUILT = ROOT / "target/release"
FAILED_LOGS = ROOT / "target/bench-logs"
# Earlier versions that take turns with this one, and their commits.
EARLIER = {
    "first-version": re.search(r"`([0-9a-f]{7,})`", (ROOT / "journal/first-version.md").read_text())[1],
    "baseline": "6876ea5",
}
# What a figure depends on. Commits that change only documents do not count.
CODE = ["Cargo.lock", "Cargo.toml", "crates", "scenarios"]
# Development used other seeds.
SEEDS = [9201, 9202, 9203]
# The one phase of a run whose curves are plotted, and worth their room.
CURVES = {
    "kestrel": ("burst-wide", "distribution"),
    "kestrel-kill": ("burst-leader", "timeline_max_ms"),
}


@dataclass
class Run:
    """One run of the lab. The target may also be one of `EARLIER`."""

    label: str
    scenario: str
    # Roughly, on 32 cores. FRR and BIRD never finish, and are cut off then.
    takes_s: int
    seed: int = SEEDS[0]
    target: str = "stratus"
    # Keys of the scenario file that get other values.
    changes: dict = field(default_factory=dict)
    # How many cores all nodes share, if not the whole machine. The lab gets the others.
    cores: int = 0
    signed: bool = False


def whole(scenario, takes_s, seed=SEEDS[0], target="stratus"):
    label = scenario if target == "stratus" else f"{scenario} {target}"
    return Run(label, scenario, takes_s, seed, target)


def in_turn(scenario, takes_s, *targets):
    return [whole(scenario, takes_s, seed, target) for seed in SEEDS for target in targets]


def short(takes_s=35, cores=0, **changes):
    words = [f"{key}={value}" for key, value in changes.items()] + [f"cores={cores}"] * (cores > 0)
    return Run(" ".join(["short", *words]), "kestrel-short", takes_s, changes=changes, cores=cores)


SETS = {
    "main": in_turn("kestrel", 70, "stratus", "first-version", "limit"),
    "kill": in_turn("kestrel-kill", 65, "stratus", "baseline", "first-version"),
    "worst": in_turn("kestrel-worst", 65, "stratus", "baseline"),
    "bystander": in_turn("kestrel-bystander", 240, "stratus", "baseline"),
    "far": in_turn("kestrel-far", 55, "stratus", "baseline"),
    "sites": in_turn("kestrel-sites", 85, "stratus", "baseline"),
    "sick": [whole("kestrel-sick", 600, target=target) for target in ["stratus", "baseline"]],
    "far-clients": [whole("far-clients", 500, target=target) for target in ["stratus", "baseline"]],
    "half-broken": [
        whole("half-broken", 370),
        Run("half-broken nodes=7", "half-broken", 370, changes={"nodes": 7}),
        whole("switch-reboot", 60),
    ],
    "hard": [
        whole("kestrel-midtable", 55),
        whole("kestrel-slow", 210),
        whole("kestrel-rolling", 160),
        whole("kestrel-upgrade", 140),
        whole("eighty-feeds", 170),
    ],
    "idle": [whole("kestrel-overload", 110)],
    "places": [whole("kestrel-places", 150)],
    "signed": [Run("kestrel signed", "kestrel", 150, signed=True)],
    "scaling": [
        *(short(nodes=n) for n in [16, 8, 4, 32]),
        short(50, nodes=1),
        *(short(clients=n) for n in [100, 400]),
        short(70, clients=5000),
        short(update_groups=10),
        short(50, update_groups=50),
        *(short(40, nodes=n, cores=n) for n in [3, 4]),
    ],
    "beyond": [whole("beyond", 240)],
    "others": [whole("kestrel", 150, target=target) for target in ["frr", "bird"]],
}


def git(*words):
    """What git printed, or nothing if it failed."""
    done = subprocess.run(["git", *words], cwd=ROOT, text=True, capture_output=True)
    return done.stdout.strip() if done.returncode == 0 else ""


def commit():
    last = git("log", "-1", "--format=%h", "--abbrev=7", "--", *CODE) or "unknown"
    return last + "-changed" * bool(git("status", "--porcelain", "--", *CODE))


def machine():
    cpu, memory = Path("/proc/cpuinfo").read_text(), Path("/proc/meminfo").read_text()
    name = re.search(r"model name\s*: (.*)", cpu)
    model = re.search(r"model\s*: (\d+)", cpu)
    processor = f"{name[1]}, model {model[1]}" if name and model else os.uname().machine
    kind = "vCPU virtual machine" if "hypervisor" in cpu else "thread machine"
    gib = int(memory.split()[1]) >> 20
    linux = ".".join(os.uname().release.split(".")[:2])
    return f"{os.cpu_count()}-{kind} ({processor}), {gib} GiB, Linux {linux}"


def stolen_s():
    """How long this virtual machine's processors have waited for their host, all together."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def build_earlier(name):
    """Keeps the program and nothing else of the build. Returns whether there is one."""
    program = ROOT / "target" / name
    if program.is_file():
        return True
    names = [name, EARLIER[name]]
    found = next(filter(None, (git("rev-parse", "--verify", f"{n}^{{commit}}") for n in names)), None)
    if not found:
        return False
    with tempfile.TemporaryDirectory(dir=ROOT / "target") as tree:
        script = (
            f"git -C '{ROOT}' archive {found} | tar -x && CARGO_PROFILE_RELEASE_DEBUG=false "
            "cargo build --release --locked --quiet -p stratus --target-dir target && "
            f"cp target/release/stratus '{program}'"
        )
        print(f"building {name}", flush=True)
        return subprocess.run(script, shell=True, cwd=tree).returncode == 0


def command_for(run, folder):
    """Writes the scenario into `folder`, and returns the command that runs it."""
    text = (ROOT / f"scenarios/{run.scenario}.toml").read_text()
    for key, value in run.changes.items():
        text, found = re.subn(rf"(?m)^{key} = .*", f"{key} = {value}", text)
        assert found == 1, f"{run.scenario} does not set {key}"
    scenario = folder / f"{run.scenario}.toml"
    scenario.write_text(text)
    program, pinning = ROOT / "target" / run.target if run.target in EARLIER else BUILT / "stratus", []
    if run.cores:
        pinned = folder / "stratus"
        pinned.write_text(f"#!/bin/sh\nexec taskset -c 0-{run.cores - 1} '{program}' \"$@\"\n")
        pinned.chmod(0o755)
        program, pinning = pinned, ["taskset", "-c", f"{run.cores}-{os.cpu_count() - 1}"]
    cut_off_s = run.takes_s if run.target in ["frr", "bird"] else 2 * run.takes_s + 150
    return [
        *["timeout", "--foreground", "--kill-after=10", str(cut_off_s)],
        *["env", f"STRATUS_BIN={program}", f"TMPDIR={folder}", *pinning],
        *[BUILT / "stratus-lab", "run", scenario, "--seed", str(run.seed)],
        *["--json", folder / "report.json"],
        *["--target", run.target] * (run.target not in ["stratus", *EARLIER]),
        *["--signed"] * run.signed,
    ]


def figures(run, report):
    phases = {}
    for phase in report["phases"]:
        numbers = {key: value for key, value in phase.items() if isinstance(value, (int, float))}
        phases[phase["name"]] = {key: float(f"{value:.3g}") for key, value in numbers.items()}
        plotted, curve = CURVES.get(run.scenario, (None, None))
        if phase["name"] == plotted and curve in phase:
            phases[plotted][curve] = phase[curve]
    broken = [f"{v['promise']}: {v['detail']}" for v in report["violations"]]
    return {"outcome": broken[0].splitlines()[0] if broken else "passed", "phases": phases}


def as_far_as_it_got(log, was_cut_off):
    """The figures of a run that wrote no report, from the progress that the lab printed."""
    phases, phase = {}, {}
    for line in log.splitlines():
        if re.fullmatch(r"[a-z0-9-]+", line):
            phase = phases[line] = {}
        elif progress := re.search(r"([\d.]+) s: .* ([\d.]+) MB received", line):
            phase.update(reached_s=float(progress[1]), received_mb=float(progress[2]))
        elif done := re.search(r"converged after ([\d.]+) s", line):
            phase.clear()
            phase["converged_s"] = float(done[1])
    return {"outcome": "cut off" if was_cut_off else " ".join(log.split())[-200:], "phases": phases}


def keep_logs(run, folder):
    kept = FAILED_LOGS / f"{run.label} {run.seed}".replace(" ", "-")
    kept.mkdir(parents=True, exist_ok=True)
    for file in [folder / "log", *folder.glob("stratus-lab-failed-*/*")]:
        (kept / file.name).write_bytes(file.read_bytes()[-(256 << 10) :])


def measure(run):
    start, stolen_before_s = time.monotonic(), stolen_s()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        folder = Path(folder)
        with open(folder / "log", "w") as log:
            command = command_for(run, folder)
            done = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        if (folder / "report.json").exists():
            result = figures(run, json.loads((folder / "report.json").read_text()))
        else:
            result = as_far_as_it_got((folder / "log").read_text(), done.returncode == 124)
        if result["outcome"] != "passed":
            keep_logs(run, folder)
    took_s, lost_s = time.monotonic() - start, stolen_s() - stolen_before_s
    return {"took_s": round(took_s), "stolen_s": round(lost_s)} | result


def chosen_runs(names):
    runs = [run for name in names for run in SETS[name]]
    for name in EARLIER:
        if any(run.target == name for run in runs) and not build_earlier(name):
            print(f"{name} is left out: this clone lacks its commit, or cannot build it")
            runs = [run for run in runs if run.target != name]
    return [run for run in runs if run.cores < os.cpu_count()]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sets", nargs="*", help=f"any of {', '.join(SETS)}; by default, all")
    parser.add_argument("--minutes", type=float, default=math.inf, help="skip what would end later")
    args = parser.parse_args()
    if unknown := set(args.sets) - set(SETS):
        parser.error(f"there is no set called {unknown.pop()}")
    deadline = time.monotonic() + 60 * args.minutes
    shutil.rmtree(FAILED_LOGS, ignore_errors=True)
    runs = chosen_runs(args.sets or SETS)
    sitting = {"commit": commit(), "machine": machine()}
    print(f"{len(runs)} runs, about {sum(run.takes_s for run in runs) // 60} minutes")
    print("warming up, as a virtual machine is slow to touch memory for the first time", flush=True)
    measure(short())
    all_held = True
    for run in runs:
        print(f"{run.label}, seed {run.seed}: ", end="", flush=True)
        if time.monotonic() + run.takes_s > deadline:
            print("skipped, for lack of time")
            continue
        result = {"label": run.label, "seed": run.seed} | sitting | measure(run)
        results.keep(result)
        print(f"{result['outcome']} ({result['took_s']} s)", flush=True)
        # In a process of its own, so that a fault in drawing cannot cost the runs to come.
        drawn = subprocess.run([sys.executable, Path(__file__).with_name("render.py")])
        held = result["outcome"] == "passed" or run.target != "stratus"
        all_held &= held and drawn.returncode == 0
    if FAILED_LOGS.exists():
        print(f"the logs of runs that did not pass are in {FAILED_LOGS}")
    return 0 if all_held else 1


if __name__ == "__main__":
    sys.exit(main())
