"""The results file: one line of JSON for each run.

A measurement is known by its label. Its runs add up while the code and the machine stay the same,
so repeating a run never hides a bad one. Its first run of other code, or on another machine,
replaces them all, so no median mixes two commits.
"""

import json
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
RESULTS = ROOT / "docs/performance/results.jsonl"


def read():
    lines = RESULTS.read_text().splitlines() if RESULTS.exists() else []
    return [json.loads(line) for line in lines]


def sitting(result):
    """The commit is that of the lab, and of Stratus unless the label names another program."""
    return result["commit"], result["machine"]


def keep(new):
    kept = [old for old in read() if old["label"] != new["label"] or sitting(old) == sitting(new)]
    ordered = sorted([*kept, new], key=lambda result: (result["label"], result["seed"]))
    draft = RESULTS.with_suffix(".new")
    draft.write_text("".join(json.dumps(r, separators=(",", ":")) + "\n" for r in ordered))
    draft.replace(RESULTS)
