"""One queue for checks that share a machine.

A job with real timers declares its cores, and waits until that many are free. A job that only computes declares none:
it runs at idle priority, on whatever time the others leave."""

import os
import shlex
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
# Each background job has a thread for every core, but only for a part of its time.
CORES_PER_BACKGROUND_JOB = 4


@dataclass(frozen=True)
class Job:
    name: str
    command: str
    """A shell command, which runs at the top of the repository."""
    cores: int = 0
    pinned: bool = False
    """It sees only its own cores. Nodes and tests choose their number of threads by what they see."""
    after: Sequence[str] = ()
    """The names of the jobs that must have passed."""
    then: Callable[["Result"], list["Job"]] | None = None
    """Makes further jobs, once this one has passed."""


@dataclass(frozen=True)
class Result:
    job: Job
    status: int | None
    """None if the job never ran, because one that it needs failed."""
    log: Path
    seconds: float = 0
    processor_seconds: float = 0

    def output(self) -> str:
        return self.log.read_text(errors="replace")


@dataclass(frozen=True)
class Running:
    job: Job
    process: subprocess.Popen[bytes]
    cores: list[int]
    began: float


class Queue:
    """Starts jobs in the order given, so the longest should come first."""

    def __init__(self, jobs: list[Job], logs: Path) -> None:
        self.waiting = list(jobs)
        self.logs = logs
        self.free = sorted(os.sched_getaffinity(0))
        self.all_cores = len(self.free)
        self.running: dict[int, Running] = {}
        self.passed: set[str] = set()
        logs.mkdir(parents=True, exist_ok=True)

    def results(self) -> Iterator[Result]:
        """Runs all jobs, and yields each one's result as it ends."""
        self.start_what_fits()
        while self.running:
            result = self.wait()
            if result.status == 0:
                self.passed.add(result.job.name)
                self.waiting[:0] = result.job.then(result) if result.job.then else []
            self.start_what_fits()
            yield result
        for job in self.waiting:
            self.log_of(job).write_text(f"It needs: {', '.join(sorted(set(job.after) - self.passed))}\n")
            yield Result(job, None, self.log_of(job))

    def start_what_fits(self) -> None:
        ready = [job for job in self.waiting if self.passed.issuperset(job.after)]
        in_background = sum(not running.job.cores for running in self.running.values())
        room = max(2, self.all_cores // CORES_PER_BACKGROUND_JOB) - in_background
        for job in [job for job in ready if not job.cores][:room]:
            self.start(job, [])
        # No small job passes a large one, which might then wait until the end.
        for job in (job for job in ready if job.cores):
            count = min(job.cores, self.all_cores)
            if count > len(self.free):
                break
            cores, self.free = self.free[:count], self.free[count:]
            self.start(job, cores)

    def start(self, job: Job, cores: list[int]) -> None:
        words = ["bash", "-c", job.command]
        if not cores:
            words = ["chrt", "--idle", "0", *words]
        elif job.pinned:
            words = ["taskset", "--cpu-list", ",".join(map(str, cores)), *words]
        with self.log_of(job).open("wb") as log:
            process = subprocess.Popen(words, cwd=ROOT, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.waiting.remove(job)
        self.running[process.pid] = Running(job, process, cores, time.monotonic())

    def wait(self) -> Result:
        pid, status, usage = os.wait4(-1, 0)
        ended = self.running.pop(pid)
        ended.process.returncode = os.waitstatus_to_exitcode(status)
        self.free += ended.cores
        seconds = time.monotonic() - ended.began
        return Result(ended.job, ended.process.returncode, self.log_of(ended.job), seconds, usage.ru_utime + usage.ru_stime)

    def log_of(self, job: Job) -> Path:
        return self.logs / ("-".join(job.name.replace("/", " ").split()) + ".log")


def quoted(path: Path | str) -> str:
    return shlex.quote(str(path))
