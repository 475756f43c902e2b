#!/usr/bin/env python3
"""Kestrel's 4M paths must be in within 6 s. This is expected to fail (bug 149).

It needs the whole of a machine with 32 processors, so it is not in list.txt."""

import os
import re
import subprocess
import sys
from pathlib import Path

MUST_S = 6
SCENARIO = Path(__file__).resolve().parents[3] / "scenarios/kestrel.toml"

if len(os.sched_getaffinity(0)) < 32:
    print("this needs 32 processors", file=sys.stderr)
    sys.exit(2)
lab = subprocess.run(["stratus-lab", "run", SCENARIO], stdout=subprocess.PIPE, text=True)
print(lab.stdout)
if lab.returncode:
    sys.exit(2)
took = float(re.search(r"^load +([\d.]+)", lab.stdout, re.MULTILINE)[1])
print(f"FAIL: the load took {took} s" if took > MUST_S else "ok")
sys.exit(took > MUST_S)
