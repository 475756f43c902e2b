#!/usr/bin/env python3
"""Rewrites the tables and plots of docs/performance.md from the results file.

Only what stands between `<!-- NAME -->` and `<!-- end -->` is replaced. The rest of the page is
written by hand. A run that broke a promise is listed, and none of its figures is used.
"""

import math
import re
from statistics import median

import results
from plot import BLUE, GREEN, GREY, ORANGE, PURPLE, Line, Panel, save
from results import RESULTS, ROOT, sitting

PAGE = ROOT / "docs/performance.md"
ALL = results.read()
PROGRAMS = {"": "Stratus", " first-version": "first version", " limit": "limit"}


def runs(label):
    return [r["phases"] for r in ALL if r["label"] == label and r["outcome"] == "passed"]


def values(label, figure):
    """Of the runs that have this figure. One that lacks it gives NaN."""
    return [value for value in map(figure, runs(label)) if not math.isnan(value)]


def curves(label, phase, key):
    return [run[phase][key] for run in runs(label) if key in run.get(phase, {})]


def sitting_of(label):
    return next((sitting(r) for r in ALL if r["label"] == label), None)


def commit_of(label):
    return f"`{sitting_of(label)[0]}`" if sitting_of(label) else ""


def of(phase, key, factor=1):
    return lambda run: run.get(phase, {}).get(key, math.nan) * factor


def most(key):
    return lambda run: max(phase.get(key, 0) for phase in run.values()) or math.nan


def ratio(above, below, factor=1):
    return lambda run: above(run) / (below(run) or math.nan) * factor


def took(phase):
    return of(phase, "converged_s")


def p99(phase):
    return of(phase, "p99_ms")


def over_limit(phase):
    """Against the fastest run of `limit`, and only if that was in the same sitting."""
    comparable = sitting_of("kestrel limit") == sitting_of("kestrel")
    floor = min(values("kestrel limit", took(phase)) * comparable, default=math.nan)
    return ratio(took(phase), lambda _: floor)


def extra_time(run):
    return took("transfer")(run) - took("transfer-calm")(run)


burst_cores = ratio(of("burst-wide", "cpu_s"), took("burst-wide"))
memory, takeover = most("peak_node_rss_mib"), most("takeover_s")
between_nodes = ratio(of("join", "bytes_between_nodes"), of("join", "bytes_to_peers"), 100)
slow_memory = ratio(of("burst-slow", "peak_node_rss_mib"), of("burst", "peak_node_rss_mib"))
IDLE_PERCENT = 100 / 16 / 10.85  # 16 nodes; 10 s and the wait for quiet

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
    "kestrel-worst": [
        ("p99, one door", " ms", p99("burst"), 250, 25),
        ("p99, and the busiest source's owner dies", " ms", p99("burst-source"), 1500, 400),
    ],
    "kestrel-midtable": [("extra time when a node dies", " s", extra_time, 3, 1)],
    "kestrel-slow": [
        ("others' p99, with slow clients", "×", ratio(p99("burst-slow"), p99("burst")), 1.25, 1.0),
        ("memory, with slow clients", "×", slow_memory, 1.2, 1.0),
    ],
    "kestrel-upgrade": [
        (f"{name}: longest pause", " ms", of(name, "longest_pause_s", 1000), 1000, 250) for name in ("upgrade", "back")
    ],
    "kestrel-rolling": [("longest pause", " ms", of("rolling", "longest_pause_s", 1000), 250, 50)],
    "eighty-feeds": [("takeover", " s", takeover, None, 1)],
    "beyond": [
        ("p99, skewed burst", " ms", p99("burst"), None, 250),
        ("p99, even burst", " ms", p99("burst-wide"), None, 250),
    ],
    "kestrel-overload": [
        ("an idle node's share of a core, just after the join", "%", of("idle", "cpu_s", IDLE_PERCENT), 2, None),
        ("the same, ten seconds later", "%", of("idle-longer", "cpu_s", IDLE_PERCENT), 2, None),
    ],
}


def fault_p99(phase):
    return of(phase, "fault_p99_ms")


def over_healthy(phase):
    return ratio(p99(phase), p99("healthy"))


def total(key):
    return lambda run: sum(phase.get(key, 0) for phase in run.values())


def longest_delay(run):
    delays = (p.get("max_after_outage_ms", p.get("max_ms", 0)) for p in run.values())
    return max(delays) / 1000


def sick_node_taken_out(run):
    return max(phase["depositions"] - phase["healthy_depositions"] for phase in run.values())


DISTURBANCES = ["withdraw", "announce", "reset", "join", "reimport", "noisy"]
# As above, for when something is wrong or far away.
TROUBLE = {
    "kestrel-bystander": [
        (f"bystanders' p99 in `{phase}`", " ms", of(phase, "bystander_p99_ms"), 100, 25) for phase in DISTURBANCES
    ],
    "kestrel-kill": [
        ("p99 around a node's death", " ms", fault_p99("burst"), 120, 40),
        ("around the leader's", " ms", fault_p99("burst-leader"), 120, 40),
    ],
    "kestrel-worst": [
        ("around that of the busiest source's owner", " ms", fault_p99("burst-source"), 150, 50),
        ("around that of the only door's holder", " ms", fault_p99("burst-door"), 150, 50),
    ],
    "half-broken": [("longest delay of an UPDATE", " s", longest_delay, 3, 0.5)],
    "half-broken nodes=7": [("the same", " s", longest_delay, 3, 0.5)],
    "switch-reboot": [("the same", " s", longest_delay, 3, 0.5)],
    "kestrel-sick": [
        *((f"p99 in `{p}`, over healthy", "×", over_healthy(p), 2, 1.1) for p in ["lossy", "slow", "narrow"]),
        ("the sick node is taken out, at most", "×", sick_node_taken_out, 1, None),
        ("other nodes are", "×", total("healthy_depositions"), 0, None),
    ],
    "kestrel-far": [("p99, nodes 2 ms apart", " ms", p99("burst"), 22, 12)],
    "kestrel-sites": [
        ("p50 at 200 a second, zones 20 ms apart", " ms", of("trickle", "p50_ms"), 65, 45),
        ("p99 in a burst", " ms", p99("burst"), 130, 70),
        ("p99 around the loss of a zone", " ms", fault_p99("site-lost"), 600, 250),
    ],
    "far-clients": [
        ("a table at 100 ms with 1% loss", " s", took("lossy"), 10, 5),
        ("a clean client's, beside 36 of those", "×", ratio(of("crowd", "near_clients_s"), took("clean")), 1.2, 1.0),
        ("a far peer's table coming in", " s", took("feed"), 2.5, 1.5),
    ],
}


def number(value):
    return "" if math.isnan(value) else f"{float(f'{value:.3g}'):,g}"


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


def against(targets, with_baseline):
    rows = []
    for scenario, figures in targets.items():
        for index, (what, unit, figure, must, goal) in enumerate(figures):
            numbers, earlier = values(scenario, figure), values(f"{scenario} baseline", figure)
            pair = [median(numbers), max(numbers)] if numbers else [None, None]
            pair += [median(earlier) if earlier else None] * with_baseline
            cells = ["" if n is None else f"{number(n) if n != must else n}{unit}"
                     for n in [must, goal, *pair]]
            result = verdict(numbers, must, goal) if numbers else "**no figure**"
            name = f"`{scenario}`" * (index == 0)
            rows.append([name, what, *cells, len(numbers), commit_of(scenario), result])
    head = ["scenario", "", "must", "goal", "median", "worst run", *["`6876ea5`"] * with_baseline]
    return table([*head, "runs", "commit", ""], rows)


def targets():
    return against(TARGETS, False)


def trouble():
    def fell_behind(result):
        return [name for name, phase in result["phases"].items() if not phase.get("relay_kept_up", True)]
    notes = [
        f"\n- The lab's relays fell behind in `{r['label']}`, seed {r['seed']}: {', '.join(fell_behind(r))}."
        for r in ALL if fell_behind(r)
    ]
    return against(TROUBLE, True) + "\n" * bool(notes) + "".join(notes)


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
        ("kestrel", "peak memory of a node, MiB", memory),
    ]
    rows = [[what, *(spread(values(s + suffix, f)) for suffix in PROGRAMS)] for s, what, f in figures]
    for name, scenario in [("without a death", "kestrel"), ("with a death", "kestrel-kill")]:
        labels = [scenario + suffix for suffix in PROGRAMS]
        cells = [f"{len(runs(l))}, at {commit_of(l)}" * bool(runs(l)) for l in labels]
        rows.append([f"runs {name}, and the lab's commit", *cells])
    return table(["median (worst run)", *PROGRAMS.values()], rows)


def features():
    names = {"kestrel": "plain", "kestrel-places": "20 locations", "kestrel signed": "all signed"}
    figures = {f"`{p}`, s": took(p) for p in ["load", "join", "withdraw", "announce"]}
    figures |= {"p99, skewed burst, ms": p99("burst"), "p99, even burst, ms": p99("burst-wide")}
    figures |= {"`join`: processor time, s": of("join", "cpu_s"), "peak memory of a node, MiB": memory}
    rows = [[what, *(spread(values(label, f)) for label in names)] for what, f in figures.items()]
    return table(["median (worst run)", *names.values()], [*rows, ["commit", *map(commit_of, names)]])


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
        + [commit_of(r["label"])]
        for r in ALL if r["label"] in names
    ]
    return table(["", *(f"`{p}`" for p in phases), "", "the lab's commit"], rows)


def short_labels(pattern):
    """The number in each label that matches and has passed, with that label."""
    matches = (re.fullmatch(f"short {pattern}", r["label"]) for r in ALL)
    return sorted({(int(match[1]), match[0]) for match in matches if match and runs(match[0])})


def along(key):
    usual = {"nodes": 16, "clients": 1200, "update_groups": 1}[key]
    return sorted({*short_labels(rf"{key}=(\d+)"), *((usual, l) for _, l in short_labels("nodes=(16)"))})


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
    labels = [(f"{name}: {n:,}", label) for key, name in AXES.items() for n, label in along(key)]
    labels += [(f"{n} nodes on {n} cores in all", l) for n, l in short_labels(r"nodes=(\d+) cores=\1")]
    rows = [[n, *(spread(values(l, f)) for f in SCALING.values()), commit_of(l)] for n, l in labels]
    return table(["", *SCALING, "commit"], rows)


def churn_steps():
    phases = [item for run in runs("kestrel-overload")[:1] for item in run.items()]
    return [(int(m[1]), p) for name, p in phases if (m := re.fullmatch(r"churn-(\d+)k", name))]


def overload():
    keys = ["p50_ms", "p99_ms", "converged_s", "peak_node_rss_mib"]
    rows = [[f"{1000 * rate:,}", *(number(p[key]) for key in keys)] for rate, p in churn_steps()]
    head = ["updates a second", "p50, ms", "p99, ms", "converged, s", "peak memory of a node, MiB"]
    return table([*head, "commit"], [[*row, commit_of("kestrel-overload")] for row in rows])


def origin():
    def listed(items):
        return ", ".join(sorted({str(item) for item in items}))
    def name(label):
        return "`kestrel-short`" if label.startswith("short") else f"`{label}`"
    lines = []
    for commit, machine in dict.fromkeys(map(sitting, ALL)):
        ours = [r for r in ALL if sitting(r) == (commit, machine)]
        stolen = [r["stolen_s"] for r in ours if "stolen_s" in r]
        noise = f" A run's processors waited for their host up to {max(stolen)} s in all." if stolen else ""
        names, seeds = listed(name(r["label"]) for r in ours), listed(r["seed"] for r in ours)
        lines.append(f"- Commit `{commit}`, on a {machine}: {names}. Seeds: {seeds}.{noise}")
    failed = [r for r in ALL if r["outcome"] != "passed" and not r["label"].endswith(("frr", "bird"))]
    lines += [f"- **Failed:** `{r['label']}`, seed {r['seed']}: {r['outcome']}" for r in failed]
    return "\n".join(lines + ["- Every run passed the lab's checks, FRR and BIRD aside."] * (not failed))


def plot_latency():
    def nines(percentile):
        return min(5, -math.log10(max(1 - percentile / 100, 1e-9)))
    lines = [
        Line(name, colour, [(nines(p), max(ms, 0.1)) for p, ms in curve if p >= 10])
        for (suffix, name), colour in zip(PROGRAMS.items(), [BLUE, ORANGE, GREY])
        for curve in curves("kestrel" + suffix, "burst-wide", "distribution")
    ]
    for name, colour, ms in [("must (p99)", PURPLE, 250), ("goal (p99)", GREEN, 25)]:
        lines.append(Line(name, colour, [(1.6, ms), (2.4, ms)], dashed=True))
    ticks = {nines(p): f"{p:g}" for p in [0, 50, 90, 99, 99.9, 99.99]} | {5: "max"}
    title = "Propagation in the even burst, ms; one line for each run"
    save(RESULTS.with_name("latency.svg"), [Panel(title, "percentile", ticks, lines, log_y=True)])


def plot_kill():
    lines = [
        Line(name, colour, [(n / 10, ms) for n, ms in enumerate(curve)])
        for (suffix, name), colour in zip(PROGRAMS.items(), [BLUE, ORANGE])
        for curve in curves("kestrel-kill" + suffix, "burst-leader", "timeline_max_ms")
    ]
    title = "The leader dies at 3 s: the slowest sample of each tenth of a second, ms; one line for each run"
    panel = Panel(title, "when the change was due, s", {n: n for n in range(11)}, lines)
    save(RESULTS.with_name("kill.svg"), [panel])


def plot_scaling():
    def panels(title, figure):
        for key, name in AXES.items():
            points = [(n, median(values(l, figure))) for n, l in along(key) if values(l, figure)]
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
    blocks = {f.__name__: f for f in [origin, targets, trouble, comparison, features, others, scaling, overload]}
    def fill(block):
        return f"<!-- {block[1]} -->\n\n{blocks[block[1]]()}\n\n<!-- end -->"
    PAGE.write_text(re.sub(r"(?s)<!-- (\w+) -->.*?<!-- end -->", fill, PAGE.read_text()))
    plot_latency()
    plot_kill()
    plot_scaling()


if __name__ == "__main__":
    main()
