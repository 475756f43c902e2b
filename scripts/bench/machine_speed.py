"""How fast this machine is now, by fixed work that shares no code with Stratus or the lab.

A virtual machine's processor seconds buy less when its host is busy, and machines of one type differ.
"""

import os
import random
import socket
import statistics
import time
import zlib
from concurrent.futures import ProcessPoolExecutor

CORES = len(os.sched_getaffinity(0))


def _touch(size: int) -> int:
    return len(b"\1" * size)


def touch_memory() -> None:
    """A virtual machine pays for the first use of each page. That cost must not fall on the first run."""
    quarter = os.sysconf("SC_AVPHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // 4
    with ProcessPoolExecutor(CORES) as pool:
        list(pool.map(_touch, [quarter // CORES] * CORES))


def _work_ms(seed: int) -> float:
    """Like a node, it computes, goes through more memory than the caches hold, and calls the kernel."""
    text = random.Random(seed).randbytes(1 << 19).hex().encode()
    source, target = text * 32, bytearray(len(text) * 32)
    sender, receiver = socket.socketpair()
    with sender, receiver:
        start_s = time.process_time()
        for _ in range(8):
            zlib.compress(text)
            memoryview(target)[:] = source
            for _ in range(10_000):
                sender.send(text[:1400])
                receiver.recv(1400)
        return 1e3 * (time.process_time() - start_s)


class Probe:
    """The work runs on all cores at once, as a scenario does."""

    def __init__(self) -> None:
        self._samples_ms: list[float] = []
        self.sample_ms()

    def sample_ms(self) -> float:
        """Takes three more samples. Returns the median of all so far, since a single one is noisy."""
        with ProcessPoolExecutor(CORES) as pool:
            for _ in range(3):
                self._samples_ms.append(statistics.mean(pool.map(_work_ms, [1] * CORES)))
        return statistics.median(self._samples_ms)
