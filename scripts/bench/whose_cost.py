#!/usr/bin/env python3
"""Runs the lab under perf, and splits each phase's processor time between the nodes and the lab.

    scripts/bench/whose_cost.py target/release/stratus-lab run scenarios/kestrel.toml --signed

Over veth, the thread that sends a frame also runs the bridge and the peer's TCP, with its check of the
signature. The lab's `cpu s` charges that to the nodes. A node with a real NIC does not pay for it.
"""

import collections
import subprocess
import sys
import tempfile
import time

SAMPLES_PER_S = 199
OWN, WIRE, PEERS = "nodes' own", "lab's in nodes", "simulated peers"


def record(command: list[str], data: str) -> list[tuple[float, str]]:
    """Returns when each phase began."""
    perf = ["perf", "record", "-qg", "-F", str(SAMPLES_PER_S), "-k", "monotonic", "-o", data, "--"]
    phases = []
    with subprocess.Popen(perf + command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as lab:
        for line in lab.stdout or []:
            print(line, end="")
            if line.split() == [line.rstrip()]:
                phases.append((time.monotonic(), line.rstrip()))
    if lab.returncode:
        sys.exit(lab.returncode)
    return phases


def payer(thread: str, stack: str) -> str | None:
    # The checker runs between phases. The peers' hosts are started as /proc/self/exe.
    if thread in ("stratus-lab", "exe"):
        return PEERS if thread == "exe" else None
    return WIRE if "packet_sendmsg" in stack and "net_rx_action" in stack else OWN


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        phases = record(sys.argv[1:], f"{folder}/data")
        script = ["perf", "script", "-i", f"{folder}/data", "-F", "comm,time,ip,sym", "--no-inline"]
        samples = subprocess.check_output(script, text=True).strip().split("\n\n")
    counts: collections.Counter[tuple[str, str | None]] = collections.Counter()
    for sample in samples:
        head, _, stack = sample.strip().partition("\n")
        thread, at = head.rstrip(": ").rsplit(maxsplit=1)
        phase = next((name for began, name in reversed(phases) if began <= float(at)), "")
        counts[phase, payer(thread, stack)] += 1
    for _, phase in phases:
        parts = (f"{it} {counts[phase, it] / SAMPLES_PER_S:.1f} s" for it in (OWN, WIRE, PEERS))
        print(f"{phase}: {', '.join(parts)}")


if __name__ == "__main__":
    main()
