#!/usr/bin/env python3
"""Rewrites the tables and plots of docs/performance.md from the results file.

Only what stands between `<!-- NAME -->` and `<!-- end -->` is replaced. The rest of the page is
written by hand. A run that broke a promise is listed, and none of its figures is used.
"""

import math
import re
from statistics import median

from measure import RESULTS, ROOT, read_results
from plot import BLUE, GREEN, GREY, ORANGE, PURPLE, Line, Panel, save

PAGE = ROOT / "docs/performance.md"
ALL = read_results()
PROGRAMS = {"": "Stratus", " first-version": "first version", " limit": "limit"}


def runs(label):
    return [r["phases"] for r in ALL if r["label"] == label and r["outcome"] == "passed"]


def values(label, figure):
    return [figure(run) for run in runs(label)]


def of(phase, key, factor=1):
    return lambda run: run[phase][key] * factor


def most(key):
    return lambda run: max(phase.get(key, 0) for phase in run.values())


def ratio(above, below, factor=1):
    return lambda run: above(run) / below(run) * factor


def took(phase):
    return of(phase, "converged_s")


def p99(phase):
    return of(phase, "p99_ms")


def over_limit(phase):
    return lambda run: took(phase)(run) / median(values("kestrel limit", took(phase)) or [math.nan])


def extra_time(run):
    return took("transfer")(run) - took("transfer-calm")(run)


def burst_cores(run):
    return run["burst-wide"]["cpu_s"] / run["burst-wide"]["converged_s"]


memory, takeover = most("peak_node_rss_mib"), most("takeover_s")
between_nodes = ratio(of("join", "bytes_between_nodes"), of("join", "bytes_to_peers"), 100)
slow_memory = ratio(of("burst-slow", "peak_node_rss_mib"), of("burst", "peak_node_rss_mib"))
idle_percent = of("idle", "cpu_s", 100 / 16 / 10.85)  # 16 nodes; 10 s and the wait for quiet

# For each scenario: what, unit, figure, must, goal.
TARGETS = {
    "kestrel": [
        ("p99, skewed burst", " ms", p99("burst"), 250, 25),
        ("p99, even burst", " ms", p99("burst-wide"), 250, 25),
        ("4M paths in", " s", took("load"), 6, 2),
        ("full table to all", " s", took("join"), 15, None),
        ("the same, over `limit`", "×", over_limit("join"), 2, 1.2),
        ("900,000 withdrawn", " s", took("withdraw"), 10, None),
        ("the same, over `limit`", "×", over_limit("withdraw"), None, 1.2),
        ("900,000 announced", " s", took("announce"), 10, None),
        ("the same, over `limit`", "×", over_limit("announce"), None, 1.2),
        ("peak memory of a node", " MiB", memory, 1024, 400),
        ("full table: bytes between nodes over bytes to peers", "%", between_nodes, 15, 5),
        ("full table: bytes over perfect packing", "×", of("join", "packing"), 1.1, 1.0),
    ],
    "kestrel-kill": [
        ("p99, a node dies", " ms", p99("burst"), 1500, 400),
        ("p99, the leader dies", " ms", p99("burst-leader"), 1500, 400),
        ("longest takeover", " s", takeover, 1.5, 0.4),
    ],
    "kestrel-midtable": [("extra time when a node dies", " s", extra_time, 3, 1)],
    "kestrel-slow": [
        ("others' p99, with slow clients", "×", ratio(p99("burst-slow"), p99("burst")), 1.25, 1.0),
        ("memory, with slow clients", "×", slow_memory, 1.2, 1.0),
    ],
    "kestrel-rolling": [("longest pause", " ms", of("rolling", "longest_pause_s", 1000), 250, 50)],
    "eighty-feeds": [("takeover", " s", takeover, None, 1)],
    "beyond": [
        ("p99, skewed burst", " ms", p99("burst"), None, 250),
        ("p99, even burst", " ms", p99("burst-wide"), None, 250),
    ],
    "kestrel-overload": [("an idle node's share of a core", "%", idle_percent, 2, None)],
}


def number(value):
    return f"{float(f'{value:.3g}'):,g}"


def spread(numbers):
    """The median, and the worst run in brackets if there are several."""
    worst = f" ({number(max(numbers))})" if len(numbers) > 1 else ""
    return number(median(numbers)) + worst if numbers else ""


def table(head, rows):
    lines = [head, ["---"] * len(head), *rows]
    return "\n".join("| " + " | ".join(map(str, line)) + " |" for line in lines)


def verdict(numbers, must, goal):
    if must is not None and (misses := sum(n > must for n in numbers)):
        return f"**must missed** in {misses} of {len(numbers)}"
    if goal is not None and (misses := sum(n > goal for n in numbers)):
        return f"goal missed in {misses} of {len(numbers)}"
    return "met"


def targets():
    rows = []
    for scenario, figures in TARGETS.items():
        for index, (what, unit, figure, must, goal) in enumerate(figures):
            numbers = [n for n in values(scenario, figure) if not math.isnan(n)]
            pair = [median(numbers), max(numbers)] if numbers else [None, None]
            cells = ["" if n is None else f"{number(n) if n != must else n}{unit}"
                     for n in [must, goal, *pair]]
            result = verdict(numbers, must, goal) if numbers else "**no figure**"
            rows.append([f"`{scenario}`" * (index == 0), what, *cells, len(numbers), result])
    return table(["scenario", "", "must", "goal", "median", "worst run", "runs", ""], rows)


def comparison():
    latency = [("p50", "p50_ms"), ("p99", "p99_ms"), ("worst client's p99", "worst_client_p99_ms")]
    latency.append(("maximum", "max_ms"))
    bursts = [("kestrel", "burst", "skewed burst"), ("kestrel", "burst-wide", "even burst")]
    bursts += [("kestrel-kill", "burst", "a node dies"), ("kestrel-kill", "burst-leader", "the leader dies")]
    figures = [
        *((s, f"{name}: {what}, ms", of(p, key)) for s, p, name in bursts for what, key in latency),
        ("kestrel-kill", "longest takeover, s", takeover),
        *(("kestrel", f"`{p}`, s", took(p)) for p in ["load", "join", "withdraw", "announce"]),
        ("kestrel", "`join`: processor time, s", of("join", "cpu_s")),
        ("kestrel", "even burst: busy cores", burst_cores),
        ("kestrel", "even burst: the simulated peers' processor time, s", of("burst-wide", "lab_cpu_s")),
        ("kestrel", "peak memory of a node, MiB", lambda run: memory(run) or math.nan),
    ]
    def cell(label, figure):
        return spread([n for n in values(label, figure) if not math.isnan(n)])
    rows = [[what, *(cell(s + suffix, f) for suffix in PROGRAMS)] for s, what, f in figures]
    return table(["median (worst run)", *PROGRAMS.values()], rows)


def others():
    def cell(phase):
        if "p99_ms" in phase:
            return f"p99 {number(phase['p99_ms'] / 1000)} s"
        if "converged_s" in phase:
            return f"{number(phase['converged_s'])} s"
        if "reached_s" in phase:
            return f"{number(phase['received_mb'] / 1000)} GB after {number(phase['reached_s'])} s"
        return "not reached"
    names, phases = {"kestrel frr": "FRR", "kestrel bird": "BIRD"}, ["load", "join", "burst"]
    rows = [
        [names[r["label"]], *(cell(r["phases"].get(p, {})) for p in phases), r["outcome"]]
        for r in ALL if r["label"] in names
    ]
    return table(["", *(f"`{p}`" for p in phases), ""], rows)


def short_runs(pattern):
    """The numbers in each label that matches, with its run."""
    found = [(re.fullmatch(f"short {pattern}", r["label"]), r["phases"]) for r in ALL
             if r["outcome"] == "passed"]
    return sorted((([int(n) for n in m.groups()], run) for m, run in found if m), key=lambda x: x[0])


def along(key):
    points = [(numbers[0], run) for numbers, run in short_runs(rf"{key}=(\d+)")]
    usual = {"clients": 1200, "update_groups": 1}.get(key)
    points += [(usual, run) for run in runs("short nodes=16") if usual]
    return sorted(points, key=lambda point: point[0])


AXES = {"nodes": "nodes", "clients": "clients", "update_groups": "update groups"}
SCALING = {
    "`load`, s": took("load"),
    "`join`, s": took("join"),
    "p50, ms": of("burst-wide", "p50_ms"),
    "p99, ms": p99("burst-wide"),
    "busy cores in the burst": burst_cores,
    "peak memory of a node, MiB": memory,
}


def scaling():
    rows = [(f"{name}: {n:,}", run) for key, name in AXES.items() for n, run in along(key)]
    pinned = short_runs(r"nodes=(\d+) cores=(\d+)")
    rows += [(f"{nodes} nodes on {cores} cores in all", run) for (nodes, cores), run in pinned]
    return table(["", *SCALING], [[n, *(number(f(run)) for f in SCALING.values())] for n, run in rows])


def churn_steps():
    phases = [item for run in runs("kestrel-overload") for item in run.items()]
    return [(int(m[1]), p) for name, p in phases if (m := re.fullmatch(r"churn-(\d+)k", name))]


def overload():
    keys = ["p50_ms", "p99_ms", "converged_s", "peak_node_rss_mib"]
    rows = [[f"{1000 * rate:,}", *(number(p[key]) for key in keys)] for rate, p in churn_steps()]
    head = ["updates a second", "p50, ms", "p99, ms", "converged, s", "peak memory of a node, MiB"]
    return table(head, rows)


def origin():
    def listed(items):
        return ", ".join(sorted({str(item) for item in items}))
    names = {}
    for r in ALL:
        name = "kestrel-short" if r["label"].startswith("short") else r["label"]
        names.setdefault(r["commit"], []).append(f"`{name}`")
    lines = [f"- Machine: {machine}." for machine in sorted({r["machine"] for r in ALL})]
    lines += [f"- Seeds: {listed(r['seed'] for r in ALL)}."]
    lines += [f"- Commit `{commit}`: {listed(scenarios)}." for commit, scenarios in names.items()]
    failed = [r for r in ALL if r["outcome"] != "passed" and not r["label"].endswith(("frr", "bird"))]
    lines += [f"- **Failed:** `{r['label']}`, seed {r['seed']}: {r['outcome']}" for r in failed]
    return "\n".join(lines + ["- Every run passed the lab's checks, FRR and BIRD aside."] * (not failed))


def plot_latency():
    def nines(percentile):
        return min(5, -math.log10(max(1 - percentile / 100, 1e-9)))
    lines = [
        Line(name, colour, [(nines(p), max(ms, 0.1)) for p, ms in curve if p >= 10])
        for (suffix, name), colour in zip(PROGRAMS.items(), [BLUE, ORANGE, GREY])
        for curve in values("kestrel" + suffix, of("burst-wide", "distribution"))
    ]
    for name, colour, ms in [("must (p99)", PURPLE, 250), ("goal (p99)", GREEN, 25)]:
        lines.append(Line(name, colour, [(1.6, ms), (2.4, ms)], dashed=True))
    ticks = {nines(p): f"{p:g}" for p in [0, 50, 90, 99, 99.9, 99.99]} | {5: "max"}
    title = "Propagation in the even burst, ms; one line for each run"
    save(RESULTS.with_name("latency.svg"), [Panel(title, "percentile", ticks, lines, log_y=True)])


def plot_kill():
    lines = [
        Line(name, colour, [(n / 10, ms) for n, ms in enumerate(run["burst-leader"]["timeline_max_ms"])])
        for (suffix, name), colour in zip(PROGRAMS.items(), [BLUE, ORANGE])
        for run in runs("kestrel-kill" + suffix)[:1]
    ]
    title = "The leader dies at 3 s: the slowest sample of each tenth of a second, ms"
    panel = Panel(title, "when the change was due, s", {n: n for n in range(11)}, lines)
    save(RESULTS.with_name("kill.svg"), [panel])


def plot_scaling():
    def panels(title, figure):
        for key, name in AXES.items():
            points = [(n, figure(run)) for n, run in along(key)]
            ticks = {n: f"{n:,}" for n, _ in points}
            yield Panel(title, name, ticks, [Line("Stratus", BLUE, points)], log_x=True)
    save(RESULTS.with_name("scaling-p99.svg"), list(panels("p99, ms", p99("burst-wide"))))
    save(RESULTS.with_name("scaling-join.svg"), list(panels("Full table to all, s", took("join"))))
    steps, x_name = churn_steps(), "thousand updates a second"
    def line(name, colour, key):
        return Line(name, colour, [(rate, phase[key]) for rate, phase in steps])
    ticks = {rate: f"{rate:,}" for rate, _ in steps}
    delays = [line("p99", BLUE, "p99_ms"), line("p50", GREEN, "p50_ms")]
    save(RESULTS.with_name("overload.svg"), [
        Panel("Propagation, ms", x_name, ticks, delays, log_x=True, log_y=True),
        Panel("Memory of a node, MiB", x_name, ticks, [line("peak", BLUE, "peak_node_rss_mib")], True),
    ])


def main():
    blocks = {f.__name__: f for f in [origin, targets, comparison, others, scaling, overload]}
    def fill(block):
        return f"<!-- {block[1]} -->\n\n{blocks[block[1]]()}\n\n<!-- end -->"
    PAGE.write_text(re.sub(r"(?s)<!-- (\w+) -->.*?<!-- end -->", fill, PAGE.read_text()))
    plot_latency()
    plot_kill()
    plot_scaling()


if __name__ == "__main__":
    main()
