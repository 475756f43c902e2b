"""The record of a run, and the file that keeps every record."""

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
FILE = ROOT / "docs/performance/results.jsonl"
# How often each scenario is run.
TURNS = 3


@dataclass
class Record:
    scenario: str
    program: str
    commit: str
    seed: int
    took_s: int = 0
    # How long the processors of a virtual machine waited for their host, all together.
    steal_s: int = 0
    # "passed", or else "cut off" or "failed" with a colon and the detail.
    verdict: str = ""
    sessions_lost: int | None = None
    peak_mib: int | None = None
    phases: dict[str, dict[str, float]] = field(default_factory=dict)

    def line(self) -> str:
        return json.dumps(asdict(self), separators=(",", ":"))


def append(record: Record) -> None:
    with FILE.open("a") as file:
        print(record.line(), file=file)


def current() -> list[Record]:
    """For each scenario and program, all runs of its latest commits: of as few commits as give `TURNS` runs."""
    records = [Record(**json.loads(line)) for line in FILE.read_text().splitlines()]
    runs: dict[tuple[str, str], list[Record]] = {}
    for run in reversed(records):
        later = runs.setdefault((run.scenario, run.program), [])
        if len(later) < TURNS or any(it.commit == run.commit for it in later):
            later.append(run)
    return [it for it in records if it in runs[it.scenario, it.program]]
