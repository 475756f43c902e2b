"""One queue for checks that share a machine.

A job with real timers declares its cores, and waits until that many are free. A job that only computes declares none:
it runs at idle priority, on whatever time the others leave. The host of a virtual machine knows nothing of that
priority, so while it is busy such background jobs are stopped."""

import os
import shlex
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from stolen_time import Host

ROOT = Path(__file__).resolve().parents[2]
# Each background job has a thread for every core, but only for a part of its time.
CORES_PER_BACKGROUND_JOB = 4
POLL_S = 0.05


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
        self.host = Host()
        self.is_stopped = False
        logs.mkdir(parents=True, exist_ok=True)

    def results(self) -> Iterator[Result]:
        """Runs all jobs, and yields each one's result as it ends."""
        try:
            self.start_what_fits()
            while self.running:
                result = self.wait()
                if result.status == 0:
                    self.passed.add(result.job.name)
                    self.waiting[:0] = result.job.then(result) if result.job.then else []
                self.start_what_fits()
                yield result
        finally:
            # An interrupt from the terminal does not reach their process groups.
            self.signal_background(signal.SIGKILL)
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
            group = None if cores else 0
            process = subprocess.Popen(
                words, cwd=ROOT, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=group
            )
        self.waiting.remove(job)
        self.running[process.pid] = Running(job, process, cores, time.monotonic())

    def wait(self) -> Result:
        while not (child := os.wait4(-1, os.WNOHANG))[0]:
            # The first jobs are builds, which share locks with the background and have no timers.
            has_timers = any(running.job.cores and running.job.after for running in self.running.values())
            was_stopped, self.is_stopped = self.is_stopped, self.host.is_busy() and has_timers
            if self.is_stopped or was_stopped:
                self.signal_background(signal.SIGSTOP if self.is_stopped else signal.SIGCONT)
            time.sleep(POLL_S)
        pid, status, usage = child
        ended = self.running.pop(pid)
        ended.process.returncode = os.waitstatus_to_exitcode(status)
        self.free += ended.cores
        seconds = time.monotonic() - ended.began
        return Result(ended.job, ended.process.returncode, self.log_of(ended.job), seconds, usage.ru_utime + usage.ru_stime)

    def signal_background(self, number: signal.Signals) -> None:
        for pid, running in self.running.items():
            if not running.job.cores:
                with suppress(ProcessLookupError):
                    os.killpg(pid, number)

    def log_of(self, job: Job) -> Path:
        return self.logs / ("-".join(job.name.replace("/", " ").split()) + ".log")


def quoted(path: Path | str) -> str:
    return shlex.quote(str(path))
