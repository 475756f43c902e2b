#!/usr/bin/env python3
"""Runs named sets of measurements, and keeps each run's figures as one line of the results file.

A new run replaces the line with the same label and seed, so sets can be run apart. A run that
fails is kept too, and the page says so.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
RESULTS = ROOT / "docs/performance/results.jsonl"
BUILT = ROOT / "target/release"
FIRST_VERSION = "a37f003"
FIRST_TREE = ROOT / "target/first-version"
# Development used the seeds 1 to 5.
SEEDS = [9101, 9102, 9103]
# The one phase of a run whose curves are plotted, and worth their room.
CURVES = {
    "kestrel": ("burst-wide", "distribution"),
    "kestrel-kill": ("burst-leader", "timeline_max_ms"),
}


@dataclass
class Run:
    """One run of the lab. The target may also be `first-version`."""

    label: str
    scenario: str
    seed: int = SEEDS[0]
    target: str = "stratus"
    # Keys of the scenario file that get other values.
    changes: dict = field(default_factory=dict)
    # How many cores all nodes share, if not the whole machine. The lab gets the others.
    cores: int = 0
    cut_off_s: int = 900


def whole(scenario, seed=SEEDS[0], target="stratus", **rest):
    label = scenario if target == "stratus" else f"{scenario} {target}"
    return Run(label, scenario, seed, target, **rest)


def short(cores=0, **changes):
    words = [f"{key}={value}" for key, value in changes.items()] + [f"cores={cores}"] * (cores > 0)
    return Run(" ".join(["short", *words]), "kestrel-short", changes=changes, cores=cores)


SETS = {
    "main": [
        whole(scenario, seed, target)
        for seed in SEEDS
        for scenario, target in [
            ("kestrel", "stratus"),
            ("kestrel", "limit"),
            ("kestrel", "first-version"),
            ("kestrel-kill", "stratus"),
            ("kestrel-kill", "first-version"),
        ]
    ],
    "hard": [
        whole(scenario)
        for scenario in "kestrel-midtable kestrel-slow kestrel-rolling eighty-feeds beyond".split()
    ],
    "scaling": [
        *(short(nodes=n) for n in [1, 4, 8, 16, 32]),
        *(short(clients=n) for n in [100, 400, 5000]),
        *(short(update_groups=n) for n in [10, 50]),
        *(short(nodes=nodes, cores=cores) for nodes, cores in [(3, 3), (4, 4)]),
        whole("kestrel-overload"),
    ],
    "others": [whole("kestrel", target=target, cut_off_s=150) for target in ["frr", "bird"]],
}


def output_of(*command):
    return subprocess.check_output(command, cwd=ROOT, text=True).strip()


def machine():
    cpu, memory = Path("/proc/cpuinfo").read_text(), Path("/proc/meminfo").read_text()
    name = re.search(r"model name\s*: (.*)", cpu)
    model = re.search(r"model\s*: (\d+)", cpu)
    processor = f"{name[1]}, model {model[1]}" if name and model else os.uname().machine
    kind = "vCPU virtual machine" if "hypervisor" in cpu else "thread machine"
    gib = int(memory.split()[1]) >> 20
    linux = ".".join(os.uname().release.split(".")[:2])
    return f"{os.cpu_count()}-{kind} ({processor}), {gib} GiB, Linux {linux}"


def first_version():
    program = FIRST_TREE / "target/release/stratus"
    if not program.exists():
        FIRST_TREE.mkdir(parents=True, exist_ok=True)
        unpack = f"git archive {FIRST_VERSION} | tar -x -C '{FIRST_TREE}'"
        subprocess.run(unpack, shell=True, cwd=ROOT, check=True)
        subprocess.run("cargo build --release -p stratus".split(), cwd=FIRST_TREE, check=True)
    return program


def command_for(run, folder):
    """Writes the scenario into `folder`, and returns the command that runs it."""
    text = (ROOT / f"scenarios/{run.scenario}.toml").read_text()
    for key, value in run.changes.items():
        text, found = re.subn(rf"(?m)^{key} = .*", f"{key} = {value}", text)
        assert found == 1, f"{run.scenario} does not set {key}"
    scenario = folder / f"{run.scenario}.toml"
    scenario.write_text(text)
    is_first = run.target == "first-version"
    program, pinning = first_version() if is_first else BUILT / "stratus", []
    if run.cores:
        pinned = folder / "stratus"
        pinned.write_text(f"#!/bin/sh\nexec taskset -c 0-{run.cores - 1} '{program}' \"$@\"\n")
        pinned.chmod(0o755)
        program, pinning = pinned, ["taskset", "-c", f"{run.cores}-{os.cpu_count() - 1}"]
    return [
        *["timeout", "--foreground", str(run.cut_off_s), "env", f"STRATUS_BIN={program}", *pinning],
        *[BUILT / "stratus-lab", "run", scenario, "--seed", str(run.seed)],
        *["--target", "stratus" if is_first else run.target, "--json", folder / "report.json"],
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
    return {"outcome": "cut off" if was_cut_off else log.strip()[-200:], "phases": phases}


def measure(run):
    with tempfile.TemporaryDirectory() as folder:
        folder = Path(folder)
        with open(folder / "log", "w") as log:
            status = subprocess.run(command_for(run, folder), stdout=log, stderr=log).returncode
        if (folder / "report.json").exists():
            return figures(run, json.loads((folder / "report.json").read_text()))
        return as_far_as_it_got((folder / "log").read_text(), was_cut_off=status == 124)


def read_results():
    lines = RESULTS.read_text().splitlines() if RESULTS.exists() else []
    return [json.loads(line) for line in lines]


def keep(result):
    results = {(r["label"], r["seed"]): r for r in [*read_results(), result]}
    lines = [json.dumps(r, separators=(",", ":")) + "\n" for _, r in sorted(results.items())]
    RESULTS.write_text("".join(lines))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sets", nargs="+", choices=SETS)
    runs = [run for name in parser.parse_args().sets for run in SETS[name]]
    head = output_of("git", "rev-parse", "--short=7", "HEAD")
    print("warming up, as a virtual machine is slow to touch memory for the first time", flush=True)
    measure(short())
    all_held = True
    for run in runs:
        print(f"{run.label}, seed {run.seed}: ", end="", flush=True)
        commit = FIRST_VERSION if run.target == "first-version" else head
        origin = {"label": run.label, "seed": run.seed, "commit": commit, "machine": machine()}
        result = origin | measure(run)
        keep(result)
        print(result["outcome"])
        all_held &= result["outcome"] == "passed" or run.target != "stratus"
    return 0 if all_held else 1


if __name__ == "__main__":
    sys.exit(main())
