#!/usr/bin/env python3
"""Runs `services-small` on two cores, with backtraces on. Neither a node nor the lab may panic.

That was seen once, and its message was lost. Sessions that end for want of processor time are bug 686, and do not count here.
"""

import os
import pathlib
import subprocess
import sys

SCENARIO = pathlib.Path(__file__).resolve().parents[3] / "scenarios" / "services-small.toml"

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
os.environ["RUST_BACKTRACE"] = "1"
run = subprocess.run(["stratus-lab", "run", SCENARIO], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=900, check=False)
print(run.stdout)
if panics := [it.strip() for it in run.stdout.splitlines() if "panicked" in it]:
    print("FAIL:", panics[0])
    sys.exit(1)
sys.exit(0 if run.returncode in (0, 1) else 2)
