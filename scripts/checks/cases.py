#!/usr/bin/env python3
"""cases.py [WORD...]: runs the cases of testing/cases/list.txt side by side, on four cores each.

With words, it runs only those whose bug, state, subject or script is one of them.
The logs go to CASE_LOGS (default: target/case-logs)."""

import os
import re
import sys
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

from jobs import ROOT, Job, Queue, Result

FOLDER = ROOT / "testing/cases"
STATES = ("open", "mended", "guard")
CORES = 4


@dataclass(frozen=True)
class Case:
    bug: str
    state: str
    subject: str
    settings: str
    script: str
    arguments: str

    @property
    def name(self) -> str:
        return f"{self.bug} {self.settings}{self.script}.py{self.arguments}"

    def pinned_builds(self) -> list[Job]:
        """Of the earlier releases that its settings name."""
        commits = re.findall(r"target/pinned/stratus-(\w+)", self.settings)
        return [Job(f"build of {commit[:8]}", f"scripts/build-pinned.sh {commit}") for commit in commits]

    def job(self, after: Sequence[str] = (), after_planted: Sequence[str] = ()) -> Job:
        path = f"testing/cases/{self.subject}/{self.script}.py"
        settings = 'PATH="$PWD/target/release:$PATH" PYTHONPATH="$PWD/testing/cases/lib" PYTHONDONTWRITEBYTECODE=1 '
        after = [*after, *(build.name for build in self.pinned_builds())]
        if "a build with the feature `planted`" in (ROOT / path).read_text():
            settings += 'STRATUS_BIN="$PWD/target/debug/stratus" '
            after = [*after, *after_planted]
        return Job(self.name, f"{settings}{self.settings}{path}{self.arguments}", CORES, pinned=True, after=after)


def subjects() -> list[str]:
    """The first column of the README's table of subjects."""
    section = (FOLDER / "README.md").read_text().partition("\n## Subjects\n")[2].partition("\n## ")[0]
    return re.findall(r"(?m)^\| `([a-z-]+)` \|", section)


def listed() -> list[Case]:
    row = re.compile(rf"(\d+) +({'|'.join(STATES)}) +({'|'.join(subjects())}) +((?:\w+=\S* )*)(\w+)\.py(.*)")
    cases = []
    for line in (FOLDER / "list.txt").read_text().splitlines():
        if match := row.fullmatch(line):
            cases.append(Case(*match.groups()))
        elif line and not line.startswith("#"):
            sys.exit(f"testing/cases/list.txt: expected a bug, a state, a subject of README.md and a script: {line}")
    return cases


def verdict(case: Case, result: Result) -> tuple[str, str]:
    """`ok`, `open` or `FAILED`, and the reason."""
    if result.status not in (0, 1):
        return "FAILED", f": it could not run; see {result.log}"
    if result.status == 0:
        return ("open", ": it did not show this time") if case.state == "open" else ("ok", "")
    finding = re.search(r"(?m)^FAIL..(.{0,144})", result.output())
    return "open" if case.state == "open" else "FAILED", f": {finding[1] if finding else f'see {result.log}'}"


def main(words: set[str]) -> int:
    chosen, unknown = {}, set(words)
    for case in listed():
        names = {case.bug, case.state, case.subject, case.script}
        unknown -= names
        if not words or words & names:
            chosen[case.name] = case
    if unknown:
        print(f"no case in testing/cases/list.txt matches: {' '.join(sorted(unknown))}", file=sys.stderr)
        print(f"The subjects are: {' '.join(subjects())}", file=sys.stderr)
        return 2
    logs = ROOT / os.environ.get("CASE_LOGS", "target/case-logs")
    builds = {build.name: build for case in chosen.values() for build in case.pinned_builds()}
    queue = Queue([*builds.values(), *(case.job() for case in chosen.values())], logs)
    counts: Counter[str] = Counter()
    with (logs / "results").open("w") as results:
        # A failed build shows in the cases that need it.
        for result in (result for result in queue.results() if result.job.name in chosen):
            word, reason = verdict(chosen[result.job.name], result)
            counts[word] += 1
            for file in sys.stdout, results:
                print(f"{word:7} {result.job.name} ({result.seconds:.0f} s){reason}", file=file, flush=True)
    print(f"cases: {counts['ok']} passed, {counts['FAILED']} failed, and {counts['open']} are of open bugs")
    return 1 if counts["FAILED"] else 0


if __name__ == "__main__":
    sys.exit(main(set(sys.argv[1:])))
