#!/usr/bin/env python3
"""Fills the tables of docs/performance.md and the README from the recorded runs."""

import re
from collections.abc import Iterable
from pathlib import Path
from statistics import median

import results
from results import ROOT, Record
from rows import COMPARED, MEMORY, OTHERS, ROWS, TABLES, TENTH, Figure, Row

UNITS = {"s": " s", "ms": " ms", "mib": " MiB", "cores": " cores", "percent": "%", "packing": "×"}
NAMES = {"stratus": "Stratus", "limit": "`limit`", "frr": "FRR", "bird": "BIRD"}
# A run's number, or why it has none.
Outcome = float | str


def by_seed(records: list[Record], figure: Figure, program: str) -> dict[int, Outcome]:
    found: dict[int, Outcome] = {}
    for run in records:
        if (run.scenario, run.program) == (figure.scenario, program):
            value = run.peak_mib if figure.field == MEMORY else run.phases.get(figure.phase, {}).get(figure.field)
            verdict = run.verdict.partition(":")[0]
            # Other reflectors are credited with the phases that they finished, whatever the verdict.
            counts = verdict == "passed" or program in OTHERS
            found[run.seed] = value if counts and value is not None else verdict
    return found


def outcomes(records: list[Record], row: Row, program: str = "stratus") -> list[Outcome]:
    values, *bases = (by_seed(records, figure, program) for figure in row.figures())
    for seed, value in values.items():
        if bases and not isinstance(value, str):
            base = bases[0].get(seed, "not run")
            values[seed] = base if isinstance(base, str) else value / base if row.over else value - base
    return list(values.values())


def numbers(values: list[Outcome]) -> list[float]:
    return [it for it in values if not isinstance(it, str)]


def digits(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def unit(row: Row) -> str:
    return "×" if row.over else UNITS[row.field.rpartition("_")[2]]


def amount(row: Row, value: float | None) -> str:
    return "" if value is None else digits(value) + unit(row)


def listed(row: Row, values: list[Outcome]) -> str:
    """Every run, from the best to the worst."""
    measured = " / ".join(map(digits, sorted(numbers(values))))
    words = [it for it in values if isinstance(it, str)]
    return " / ".join([measured + unit(row), *words] if measured else dict.fromkeys(words)) or "not run"


def judged(row: Row, values: list[Outcome]) -> str:
    if row.target is None or not values:
        return ""
    misses = sum(isinstance(it, str) or it > row.target for it in values)
    if misses == 0:
        return "met"
    return "**missed**" if misses == len(values) else f"**missed** in {misses} of {len(values)}"


def table(heads: list[str], lines: Iterable[list[str]]) -> str:
    """Markdown, without the columns that are empty."""
    columns = [[head, "---", *cells] for head, *cells in zip(heads, *lines) if any(cells)]
    return "\n".join(f"| {' | '.join(line)} |" for line in zip(*columns))


def busy_mark(records: list[Record], row: Row) -> str:
    """For a row with a run from which the host took a core or more."""
    runs = (run for run in records if (run.scenario, run.program) == (row.scenario, "stratus"))
    return "†" if any(run.steal_s >= run.took_s for run in runs) else ""


def against_targets(records: list[Record], rows: list[Row]) -> str:
    def line(row: Row, above: Row | None) -> list[str]:
        values = outcomes(records, row)
        scenario = "" if above and above.scenario == row.scenario else f"`{row.scenario}`"
        target = ", ".join(filter(None, [amount(row, row.target), judged(row, values)]))
        runs = listed(row, values) + busy_mark(records, row)
        return [row.what, f"{scenario} {row.phase}".strip(), runs, target, amount(row, row.roofline)]

    lines = map(line, rows, [None, *rows])
    return table(["case", "scenario and phase", "each run", "target", "roofline"], lines)


def summary(row: Row, values: list[Outcome]) -> str:
    measured = numbers(values)
    if len(measured) < max(3, len(values)):
        return listed(row, values) + (" (one run)" if len(measured) == len(values) == 1 else "")
    return f"{amount(row, median(measured))} (worst {digits(max(measured))})"


def side_by_side(records: list[Record], programs: list[str], rows: dict[str, Row]) -> str:
    def cell(row: Row, program: str) -> str:
        values = outcomes(records, row, program)
        # `limit` runs no node, so the lab reports no memory for it.
        return summary(row, values) if any(values) else ""

    lines = ([name, *(cell(row, program) for program in programs)] for name, row in rows.items())
    return table(["case", *(NAMES.get(it, it) for it in programs)], lines)


def comparison(records: list[Record]) -> str:
    rows = {
        ("a tenth: " if row.scenario == TENTH else "") + (row.phase or "memory"): row
        for row in ROWS
        if row.scenario in COMPARED and row.field != "packing"
    }
    return side_by_side(records, ["stratus", *COMPARED["kestrel"]], rows)


def commits(records: list[Record]) -> str:
    scenarios: dict[str, set[str]] = {}
    for run in records:
        if run.program == "stratus":
            scenarios.setdefault(run.commit, set()).add(f"`{run.scenario}`")
    return "\n".join(f"- Commit {commit}: {', '.join(sorted(names))}." for commit, names in scenarios.items())


def headline(records: list[Record]) -> str:
    return side_by_side(records, ["stratus", *OTHERS], {row.headline: row for row in ROWS if row.headline})


def fill(page: Path, blocks: dict[str, str]) -> None:
    """Replaces what stands between `<!-- name -->` and `<!-- end -->`."""
    between = re.compile(r"(<!-- (\w+) -->\n).*?(<!-- end -->)", re.DOTALL)
    page.write_text(between.sub(lambda it: f"{it[1]}\n{blocks[it[2]]}\n\n{it[3]}", page.read_text()))


def main() -> None:
    records = results.current()
    blocks = {name: against_targets(records, rows) for name, rows in TABLES.items()}
    fill(ROOT / "docs/performance.md", blocks | {"comparison": comparison(records), "commits": commits(records)})
    fill(ROOT / "README.md", {"headline": headline(records)})


if __name__ == "__main__":
    main()
