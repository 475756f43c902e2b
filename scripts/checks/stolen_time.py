"""Whether the host of a virtual machine is withholding processor time."""

import time
from pathlib import Path

# Scenarios kept their timers with up to a third stolen.
MOST_STOLEN = 0.35
SAMPLE_S = 1
CALM_S = 15


def ticks() -> tuple[int, int]:
    """Since the boot: the time for which we ran, and the time for which we could not."""
    user, nice, system, _, _, irq, softirq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    return user + nice + system + irq + softirq, stolen


class Host:
    def __init__(self) -> None:
        self.sampled_at, self.ticks = time.monotonic(), ticks()
        self.busy_until = 0.0

    def is_busy(self) -> bool:
        now = time.monotonic()
        if now >= self.sampled_at + SAMPLE_S:
            before, self.ticks, self.sampled_at = self.ticks, ticks(), now
            ran, stolen = self.ticks[0] - before[0], self.ticks[1] - before[1]
            if stolen > MOST_STOLEN * (ran + stolen):
                self.busy_until = now + CALM_S
        return now < self.busy_until
