#!/usr/bin/env python3
"""Keeps testing/promises.md in step with its checks.

promises.py list                     prints a key and a shell command for each check that the rows name
promises.py record COMMIT FILE...    rewrites "latest result" from the files' lines, each `KEY ok` or `KEY failed`

The commands run from the top of the repository, after `make build`. A check that the files do not name keeps
its earlier result, one that both failed and passed counts as failed, and notes such as "**open:**" stay."""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
LIST = ROOT / "testing/promises.md"
KINDS = {"audit": "audit", "cases": "case", "scenarios": "scenario", "`make test`": "test", "by hand": "hand"}
RESULT = re.compile(r"((?:\*\*broken\*\*|held) at \w+|not run)(?:: (.*))?")
NOT_RUN, NO_CHECK = "not run", "not checked"


def names_in(text):
    return re.findall(r"`([^`]+)`", text)


def cells_of(line):
    """The cells of a promise's row, or None for any other line."""
    cells = line[2:-2].split(" | ")
    return cells if re.fullmatch(r"[A-Z]\d+", cells[0]) and len(cells) > 2 else None


def checks_of(cells):
    """The kind of each check that a row names, by its name."""
    found = {}
    for group in cells[-2].split("; "):
        if group != "none":
            heading = next(it for it in KINDS if group.startswith(it))
            found.update(dict.fromkeys(names_in(group[len(heading) :]), KINDS[heading]))
    return found


def key_of(kind, name):
    return f"{kind}:{name.replace(' ', ',')}"


def command_of(kind, name):
    """None if the check is no single command."""
    if kind == "audit":
        return f"testing/audit/run -cubic {name}"
    if kind == "scenario":
        scenario, *options = name.split()
        return " ".join(["target/release/stratus-lab run", f"scenarios/{scenario}.toml", *options])
    if kind == "case":
        settings, script, arguments = re.fullmatch(r"((?:\w+=\S+ )*)(\w+)(.*)", name).groups()
        path = next(ROOT.glob(f"testing/cases/*/{script}.py")).relative_to(ROOT)
        if "a build with the feature `planted`" in (ROOT / path).read_text():
            settings += "STRATUS_BIN=$PWD/target/debug/stratus "
        return f"PATH=$PWD/target/release:$PATH PYTHONPATH=$PWD/testing/cases/lib {settings}{path}{arguments}"
    return None


def print_checks(lines):
    checks = {(kind, name) for cells in filter(None, map(cells_of, lines)) for name, kind in checks_of(cells).items()}
    for kind, name in sorted(checks):
        if command := command_of(kind, name):
            print(key_of(kind, name), command)


def read_outcomes(paths):
    """Whether each key passed."""
    passed = {}
    for line in (line for path in paths for line in Path(path).read_text().splitlines() if line.strip()):
        key, outcome = line.split()[:2]
        if outcome not in ("ok", "failed"):
            sys.exit(f"neither ok nor failed: {line}")
        passed[key] = passed.get(key, True) and outcome == "ok"
    return passed


def latest_result(cells, commit, passed):
    checks = checks_of(cells)
    results, notes = dict.fromkeys(checks, NOT_RUN), []
    for part in cells[-1].split("; "):
        if earlier := RESULT.fullmatch(part):
            results.update((it, earlier[1]) for it in (names_in(earlier[2]) if earlier[2] else checks) if it in checks)
        elif part != NO_CHECK:
            notes.append(part)
    for name, kind in checks.items():
        if key_of(kind, name) in passed:
            results[name] = f"{'held' if passed[key_of(kind, name)] else '**broken**'} at {commit}"
    # In this order: broken, held, not run.
    headings = sorted(set(results.values()))
    if len(headings) > 1:
        headings = [f"{it}: " + ", ".join(f"`{name}`" for name in checks if results[name] == it) for it in headings]
    return "; ".join((headings or [NO_CHECK]) + notes)


def record(lines, commit, passed):
    for at, line in enumerate(lines):
        if cells := cells_of(line):
            lines[at] = "| " + " | ".join([*cells[:-1], latest_result(cells, commit, passed)]) + " |"
    LIST.write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    lines, words = LIST.read_text().splitlines(), sys.argv[1:]
    if words == ["list"]:
        print_checks(lines)
    elif words[:1] == ["record"] and len(words) > 2:
        record(lines, words[1], read_outcomes(words[2:]))
    else:
        sys.exit(__doc__)
