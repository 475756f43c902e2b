"""Watches the threads of a lab's nodes from outside: the scheduler's counters, where they sleep, and perf's samples."""

import os
import re
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

PERIOD_S = 0.05
PERIODS_BETWEEN_SEARCHES = 10
SAMPLES_PER_S = 99

USER, TO_PEERS, PEERS_KERNEL, SOCKETS, DISK, KERNEL = "user", "to peers", "peers' kernel", "sockets", "disk", "kernel"
# The first pattern that a kernel stack matches says what it does. Over veth, a sender also runs the receiver's TCP.
KERNEL_WORK = {
    PEERS_KERNEL: re.compile(r"net_rx_action.*packet_sendmsg", re.DOTALL),
    TO_PEERS: re.compile(r"packet_sendmsg"),
    SOCKETS: re.compile(r"net_rx_action|tcp_(send|recv)msg|udp_(send|recv)msg|packet_recvmsg"),
    DISK: re.compile(r"ext4_|xfs_|btrfs_|fsync"),
    KERNEL: re.compile(""),
}


class Reading(NamedTuple):
    at_s: float
    ran_s: float
    queued_s: float
    # The kernel's function in which the thread sleeps, or "0".
    sleeps_in: str


class Sample(NamedTuple):
    at_s: float
    work: str
    function: str


@dataclass
class Thread:
    node: str
    name: str
    readings: list[Reading] = field(default_factory=list)
    samples: list[Sample] = field(default_factory=list)


class MachineReading(NamedTuple):
    """Sums over all cores."""

    at_s: float
    idle_s: float
    stolen_s: float


@dataclass
class Recording:
    """All times are of the monotonic clock."""

    cores: int = field(default_factory=lambda: os.cpu_count() or 1)
    threads: dict[int, Thread] = field(default_factory=dict)
    machine: list[MachineReading] = field(default_factory=list)


def _own_nodes() -> Iterator[tuple[str, Path]]:
    """The name and folder of each node that descends from this process."""
    parents, named = {}, []
    for folder in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            parents[int(folder.name)] = int((folder / "stat").read_text().rpartition(")")[2].split()[1])
            if name := re.search(rb"\0--node\0(\w+)", (folder / "cmdline").read_bytes()):
                named.append((name[1].decode(), folder))
    for node, folder in named:
        ancestor = int(folder.name)
        while ancestor not in (0, os.getpid()):
            ancestor = parents.get(ancestor, 0)
        if ancestor:
            yield node, folder


def _read_machine() -> MachineReading:
    with Path("/proc/stat").open() as stat:
        times_s = [int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in stat.readline().split()[1:]]
    return MachineReading(time.monotonic(), times_s[3] + times_s[4], times_s[7])


def _poll(recording: Recording, stop: threading.Event) -> None:
    # Opening the files anew each time would take a core.
    files: dict[int, list[int]] = {}
    while not stop.wait(PERIOD_S):
        if len(recording.machine) % PERIODS_BETWEEN_SEARCHES == 0:
            for node, process in _own_nodes():
                with suppress(OSError):
                    for task in (process / "task").iterdir():
                        if (tid := int(task.name)) not in recording.threads:
                            recording.threads[tid] = Thread(node, (task / "comm").read_text().strip())
                            files[tid] = [os.open(task / name, os.O_RDONLY) for name in ("schedstat", "wchan")]
        recording.machine.append(_read_machine())
        for tid, (schedstat, wchan) in list(files.items()):
            with suppress(OSError):
                ran_ns, queued_ns, _ = map(int, os.pread(schedstat, 99, 0).split())
                reading = Reading(time.monotonic(), ran_ns / 1e9, queued_ns / 1e9, os.pread(wchan, 99, 0).decode())
                recording.threads[tid].readings.append(reading)
    for pair in files.values():
        for file in pair:
            os.close(file)


def _add_samples(recording: Recording, data: str) -> None:
    script = ["perf", "script", "-i", data, "-F", "tid,time,ip,sym", "--no-inline"]
    for sample in subprocess.check_output(script, text=True, errors="replace").split("\n\n"):
        head = re.match(r"\s*(\d+) +([\d.]+): *\n\s*(\w+) (.*)", sample)
        if head and (thread := recording.threads.get(int(head[1]))):
            is_kernel = head[3].startswith("ffff")
            work = next(it for it, stack in KERNEL_WORK.items() if stack.search(sample)) if is_kernel else USER
            thread.samples.append(Sample(float(head[2]), work, head[4]))


@contextmanager
def watch() -> Iterator[Recording]:
    """The recording is complete after the block. Needs root, and an otherwise idle machine."""
    recording, stop = Recording(), threading.Event()
    poller = threading.Thread(target=_poll, args=(recording, stop))
    with tempfile.TemporaryDirectory() as folder:
        data = f"{folder}/data"
        # An event for each core, since one for each thread would be set again at every context switch.
        record = ["perf", "record", "-qagN", "-e", "cpu-clock:I", "-F", str(SAMPLES_PER_S), "-k", "monotonic"]
        with subprocess.Popen([*record, "-o", data]) as perf:
            poller.start()
            try:
                yield recording
            finally:
                stop.set()
                poller.join()
                perf.send_signal(signal.SIGINT)
        _add_samples(recording, data)
