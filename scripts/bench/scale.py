#!/usr/bin/env python3
"""Runs the full sizes that CI cannot, and compares what each part costs with the baseline.

The baseline is a table that this script has printed, so a run's log is enough to restore it.
"""

import argparse
import json
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import machine_speed
from measure import CUT_OFF_S, WORK, measure, report_path
from rows import BYSTANDER, FAULT, P99, TIME

BASELINE = Path(__file__).with_name("scale-baseline.txt")
ALLOWED_GROWTH = 0.25
# Costs compare only for the same input.
SEED = 1
# A part is cut off after twice the time of its baseline, or after this if that is longer.
LEAST_CUT_OFF_S = 120
HEADING = "part               result took_s probe_ms cpu_s peers_GB nodes_GB  growth_%     figures"
COSTS = ("cpu_s", "peers_GB", "nodes_GB")
UNITS = {TIME: "s", "settled_s": "s settled", P99: "ms", FAULT: "ms fault", BYSTANDER: "ms"}


@dataclass(frozen=True)
class Part:
    scenario: str
    # Each is a phase and a field of the lab's report. They are shown, and not compared.
    figures: list[tuple[str, str]]


PARTS = {
    "kestrel": Part(
        "kestrel",
        [("load", TIME), ("join", TIME), ("burst", P99), ("burst-wide", P99), ("withdraw", TIME), ("announce", TIME)],
    ),
    "kestrel-kill": Part("kestrel-kill", [("burst", FAULT), ("burst-leader", FAULT)]),
    "signed-sites": Part(
        "kestrel-sites --signed --nodes 6",
        [("load", TIME), ("join", TIME), ("trickle", P99), ("burst", P99), ("site-lost", FAULT)],
    ),
    "services": Part("services", [("connect", TIME), ("burst", P99), ("mass-withdraw", BYSTANDER)]),
    "data-centre": Part("data-centre", [("connect", TIME), ("churn", P99), ("death", FAULT)]),
    "many-talkers": Part("many-talkers", [("load", TIME)]),
    "rejoin-in-a-crowd": Part("rejoin-in-a-crowd", [("restart", "settled_s"), ("restart", P99)]),
    "services-slow": Part("services-slow", [("connect", TIME)]),
}


@dataclass(frozen=True)
class Cost:
    """How long a part took, how fast the machine was, and what the nodes spent in all phases."""

    took_s: float
    probe_ms: float
    cpu_s: float
    peers_gb: float
    nodes_gb: float

    @staticmethod
    def of(report: dict[str, Any], took_s: float, probe_ms: float) -> "Cost":
        cpu_s, to_peers, between_nodes = (
            sum(phase[field] for phase in report["phases"])
            for field in ["cpu_s", "bytes_to_peers", "bytes_between_nodes"]
        )
        return Cost(took_s, probe_ms, cpu_s, to_peers / 1e9, between_nodes / 1e9)

    @staticmethod
    def in_row(row: str) -> "Cost":
        return Cost(*map(float, row.split()[2:7]))

    def columns(self) -> str:
        return f"{self.probe_ms:8.0f} {self.cpu_s:5.0f} {self.peers_gb:8.2f} {self.nodes_gb:8.3f}"

    def growth_over(self, old: "Cost") -> list[float]:
        """For each of `COSTS`. Processor time is counted in probes, so that a slower machine is no growth."""
        cpu = (self.cpu_s / self.probe_ms) / (old.cpu_s / old.probe_ms)
        return [cpu - 1, self.peers_gb / old.peers_gb - 1, self.nodes_gb / old.nodes_gb - 1]


@dataclass(frozen=True)
class Outcome:
    row: str
    # Why the part failed. It is empty if the part passed.
    failure: str


def figures(part: Part, report: dict[str, Any]) -> str:
    phases = {phase["name"]: phase for phase in report["phases"]}
    shown = [
        f"{phase} {phases[phase][field]:.{1 if field.endswith('_s') else 0}f}{UNITS[field]}"
        for phase, field in part.figures
        if field in phases.get(phase, {})
    ]
    return ", ".join([*shown, f"{report['peak_node_rss_mib']:.0f}MiB"])


def run_part(name: str, old: Cost | None, probe: machine_speed.Probe, is_recording: bool) -> Outcome:
    cut_off_s = max(LEAST_CUT_OFF_S, round(2 * old.took_s)) if old and not is_recording else CUT_OFF_S
    run = measure(PARTS[name].scenario, "stratus", "", SEED, cut_off_s)

    def row(result: str, rest: str) -> str:
        return f"{name:<18} {result:<6} {run.took_s:6} {rest}"

    if run.verdict != "passed":
        return Outcome(row("FAILED", " ".join(run.verdict.split())[:130]), run.verdict)
    report = json.loads(report_path(run).read_text())
    cost = Cost.of(report, run.took_s, probe.sample_ms())
    growth = cost.growth_over(old) if old else []
    excess = [f"{100 * it:.0f}% more {what}" for what, it in zip(COSTS, growth, strict=False) if it > ALLOWED_GROWTH]
    failure = "" if is_recording else ", ".join(excess) if old else f"{BASELINE.name} has no row for it"
    percents = "/".join(f"{100 * it:+.0f}" for it in growth) or "-"
    rest = f"{cost.columns()}  {percents:<12} {figures(PARTS[name], report)}"
    return Outcome(row("ok" if not failure else "COSTLY" if old else "NEW", rest), failure)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="*", help=f"any of {', '.join(PARTS)}; by default, all")
    parser.add_argument("--record", action="store_true", help="make each part that keeps the promises its new baseline")
    args = parser.parse_args()
    if unknown := set(args.parts) - set(PARTS):
        parser.error(f"there is no part called {unknown.pop()}; choose from {', '.join(PARTS)}")
    baseline = {row.split()[0]: row for row in BASELINE.read_text().splitlines()[1:]}
    WORK.mkdir(parents=True, exist_ok=True)
    print(f"{machine_speed.CORES} cores, and the baseline is for 32. The logs are in {WORK}", HEADING, sep="\n", flush=True)
    machine_speed.touch_memory()
    probe, outcomes = machine_speed.Probe(), []
    for name in args.parts or PARTS:
        outcome = run_part(name, Cost.in_row(baseline[name]) if name in baseline else None, probe, args.record)
        print(outcome.row, outcome.failure, flush=True)
        outcomes.append(outcome)
        if args.record and not outcome.failure:
            baseline[name] = outcome.row
            BASELINE.write_text("\n".join([HEADING, *(baseline[it] for it in PARTS if it in baseline), ""]))
    failed = sum(bool(it.failure) for it in outcomes)
    print("", HEADING, *(it.row for it in outcomes), sep="\n")
    print(f"scale: {failed} of {len(outcomes)} parts FAILED" if failed else "scale: PASSED")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
