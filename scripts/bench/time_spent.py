#!/usr/bin/env python3
"""Runs the main job at full size, and prints where the time goes. journal/where-the-time-goes.md explains the tables."""

import argparse
import bisect
import json
import math
import pickle
import re
import resource
import statistics
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Any

import machine_speed
import threads
from measure import WORK, measure, report_path
from threads import Recording, Thread

SCENARIOS = ["kestrel", "kestrel-sites --signed --nodes 6", "services"]
KINDS_OF_WORK = [threads.USER, *threads.KERNEL_WORK]
KINDS_OF_SLEEP = {"poll": "poll|select", "futex": "futex", "disk wait": "jbd2|folio_wait|io_schedule|fsync", "other": ""}
# Threads that ran for less of a phase than this are left out.
LEAST_SHARE = 0.05

Json = dict[str, Any]


@dataclass(frozen=True)
class Span:
    start_s: float
    end_s: float

    @property
    def length_s(self) -> float:
        return self.end_s - self.start_s

    def holds(self, at_s: float) -> bool:
        return self.start_s <= at_s < self.end_s

    def rate(self, readings: Sequence[Any], counter: str) -> float:
        """How much a counter rose in a second, between the readings nearest to both ends."""
        first, last = (
            readings[min(bisect.bisect(readings, at_s - threads.PERIOD_S / 2, key=lambda it: it.at_s), len(readings) - 1)]
            for at_s in (self.start_s, self.end_s)
        )
        return float(getattr(last, counter) - getattr(first, counter)) / (last.at_s - first.at_s or math.inf)


@dataclass(frozen=True)
class Node:
    """A node is done when the last of its peers has its last UPDATE."""

    name: str
    done_s: float
    sessions: int
    sent_mb: float
    routes_in: int


class Phase:
    def __init__(self, report: Json, recording: Recording) -> None:
        self.report, self.recording, self.name = report, recording, report["name"]
        owned = defaultdict(list)
        for peer in report["by_peer"]["peers"]:
            owned[peer["owner"]].append(peer)
        nodes = [
            Node(
                name,
                max(it["last_update_s"] for it in peers),
                len(peers),
                sum(it["bytes"] for it in peers) / 1e6,
                sum(it["routes_sent"] for it in peers),
            )
            for name, peers in owned.items()
        ]
        self.nodes = sorted((it for it in nodes if it.done_s > 0), key=lambda it: it.done_s)
        start_s = report["by_peer"]["start_us"] / 1e6
        self.span = Span(start_s, start_s + self.done_s(0.9))
        self.threads = [it for it in recording.threads.values() if it.readings and it.readings[-1].at_s >= self.span.end_s]

    def done_s(self, share: float) -> float:
        """When this share of the nodes was done. Of fewer than ten nodes, 90% is all but one."""
        return self.nodes[max(int(share * len(self.nodes)), 1) - 1].done_s if self.nodes else 0

    def ran(self, thread: Thread) -> float:
        return self.span.rate(thread.readings, "ran_s")

    def times(self, limit: Json) -> list[str]:
        cores, machine = self.recording.cores, self.recording.machine
        idle, stolen = (self.span.rate(machine, it) for it in ("idle_s", "stolen_s"))
        nodes, input_s = sum(map(self.ran, self.threads)), self.report["by_peer"]["input_taken_s"]
        return [
            self.name,
            took(self.report),
            took(limit) if limit else "",
            f"{input_s:.2f}" if input_s else "",
            " / ".join(f"{self.done_s(it):.2f}" for it in (0.5, 0.9, 1)),
            f"{nodes:.1f} / {cores - idle - stolen - nodes:.1f} / {idle:.1f} / {stolen:.2f}",
            f"{self.report['bytes_to_peers'] / 1e9:.1f} / {self.report['bytes_between_nodes'] / 1e9:.2f}",
        ]

    def shares(self) -> Iterable[list[str]]:
        for name in sorted({it.name for it in self.threads}, key=lambda it: (not it.startswith("worker"), it)):
            alike = [it for it in self.threads if it.name == name]
            if (busiest := max(map(self.ran, alike))) < LEAST_SHARE:
                continue
            ran = statistics.mean(map(self.ran, alike))
            queued = statistics.mean(self.span.rate(it.readings, "queued_s") for it in alike)
            work = Counter(sample.work for it in alike for sample in it.samples if self.span.holds(sample.at_s))
            places = (reading.sleeps_in for it in alike for reading in it.readings if self.span.holds(reading.at_s))
            sleep = Counter(kind_of_sleep(it) for it in places if it != "0")
            shares = [*split(ran, work, KINDS_OF_WORK), queued, *split(1 - ran - queued, sleep, KINDS_OF_SLEEP)]
            yield [self.name, f"{name} ×{len(alike)}", *(f"{100 * it:.0f}" for it in [*shares, busiest]), self.course(alike)]

    def course(self, alike: list[Thread]) -> str:
        """For each tenth of the time, in how many tenths of it these threads ran or wanted to."""
        ends = [self.span.start_s + tenth * self.span.length_s / 10 for tenth in range(11)]
        awake = (
            statistics.mean(span.rate(it.readings, "ran_s") + span.rate(it.readings, "queued_s") for it in alike)
            for span in map(Span, ends, ends[1:])
        )
        return "`" + "".join(str(min(int(10 * it), 9)) for it in awake) + "`"

    def code(self) -> list[str]:
        samples = (sample for it in self.threads for sample in it.samples if self.span.holds(sample.at_s))
        modules = Counter(module_of(it.function) for it in samples if it.work == threads.USER)
        return [self.name, ", ".join(f"`{name}` {100 * count / modules.total():.0f}" for name, count in modules.most_common(8))]

    def last(self) -> list[str]:
        def figures(node: Node) -> list[float]:
            busiest = max((it for it in self.threads if it.node == node.name), key=self.ran)
            queued = self.span.rate(busiest.readings, "queued_s")
            return [node.sessions, node.sent_mb, node.routes_in / 1e3, 100 * self.ran(busiest), 100 * queued]

        last, columns = self.nodes[-1], zip(*map(figures, self.nodes), strict=True)
        name = last.name + (" (leader)" if last.name == self.report["by_peer"]["leader"] else "")
        return [self.name, name, *(f"{it[-1]:.0f} ({statistics.median(it):.0f})" for it in columns)]


def took(report: Json) -> str:
    if "p99_ms" in report:
        return f"{report['p50_ms']:.1f} / {report['p99_ms']:.1f} ms"
    return f"{report['converged_s']:.2f} s"


def kind_of_sleep(function: str) -> str:
    return next(kind for kind, pattern in KINDS_OF_SLEEP.items() if re.search(pattern, function))


def module_of(function: str) -> str:
    ours = re.search(r"stratus_?(\w*::\w+)", function)
    library = re.search(r"\w+(?=::)|^mi_|mem(?=cpy|move|set|cmp)", function.lstrip("_"))
    return ours[1].lstrip(":") if ours else library[0] if library else "other"


def split(share: float, counts: Counter[str], kinds: Iterable[str]) -> list[float]:
    return [max(share, 0) * counts[kind] / (counts.total() or 1) for kind in kinds]


def print_table(heading: list[str], rows: Iterable[list[str]]) -> None:
    for row in [heading, ["---"] * len(heading), *rows]:
        print("|", " | ".join(row), "|")
    print(flush=True)


@dataclass(frozen=True)
class Outcome:
    title: str
    report: Json
    recording: Recording
    # The phases of `limit`, by name.
    limits: dict[str, Json]

    def print(self) -> None:
        phases = [Phase(it, self.recording) for it in self.report["phases"] if "by_peer" in it]
        phases = [it for it in phases if it.nodes]
        print(f"### {self.title}\n")
        times = ["phase", "time, or p50 / p99", "`limit`", "input taken, s", "half / 90% / last node, s"]
        machine = ["cores: nodes / rest / idle / stolen", "GB: to peers / between nodes"]
        print_table([*times, *machine], (it.times(self.limits.get(it.name, {})) for it in phases))
        shares = ["phase", "threads, % of their time", *KINDS_OF_WORK, "run queue", *KINDS_OF_SLEEP, "busiest ran", "awake"]
        print_table(shares, (row for it in phases for row in it.shares()))
        last = ["phase", "last node (median)", "sessions", "MB sent", "k routes in", "busiest thread ran, %", "queued, %"]
        print_table(last, (it.last() for it in phases))
        print_table(["phase", "% of the nodes' user time"], (it.code() for it in phases))


def run(scenario: str, seed: int, with_limit: bool) -> Outcome:
    with threads.watch() as recording:
        ours = measure(f"{scenario} --by-peer", "stratus", "", seed)
    if not report_path(ours).exists():
        sys.exit(f"{scenario}: {ours.verdict}")
    limits = {}
    # `limit` speaks only IPv4 unicast.
    if with_limit and not scenario.startswith("services"):
        limit = measure(scenario, "limit", "", seed)
        if limit.verdict == "passed":
            limits = {it["name"]: it for it in json.loads(report_path(limit).read_text())["phases"]}
        else:
            print(f"`limit` {limit.verdict}", file=sys.stderr)
    title = f"`{scenario}`, seed {seed}: {ours.verdict}, with {ours.steal_s} s stolen in {ours.took_s} s on {recording.cores} cores"
    return Outcome(title, json.loads(report_path(ours).read_text()), recording, limits)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", default=SCENARIOS, help="each with the lab's options, in quotes")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-limit", action="store_true", help="do not run the target `limit`")
    parser.add_argument("--saved", action="store_true", help="run nothing, and print what the last such run recorded")
    args = parser.parse_args()
    WORK.mkdir(parents=True, exist_ok=True)
    # Two files stay open for each thread.
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    if not args.saved:
        machine_speed.touch_memory()
    all_passed = True
    for scenario in args.scenarios:
        saved = WORK / (re.sub(r"\W+", "-", f"{scenario} {args.seed}") + ".pickle")
        if not args.saved:
            saved.write_bytes(pickle.dumps(run(scenario, args.seed, not args.no_limit)))
        outcome: Outcome = pickle.loads(saved.read_bytes())
        outcome.print()
        all_passed &= outcome.report["passed"]
    return 0 if all_passed else 1


if __name__ == "__main__":
    sys.exit(main())
