#!/usr/bin/env python3
"""One attack of the audit's `all-at-once`, named by a word of it, while two nodes of five restart.

It fails for whatever the audit finds. That takes busy cores, and Go, as the audit does.
PART names another part of the audit, and CORES leaves it only so many. With ONLY, just the finds that have that word count.
"""

import os
import pathlib
import subprocess
import sys

AUDIT = pathlib.Path(__file__).resolve().parents[2] / "audit" / "run"
PART, ONLY = os.environ.get("PART", "all-at-once"), os.environ.get("ONLY", "")

if cores := os.environ.get("CORES"):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: int(cores)])
run = subprocess.run([AUDIT, f"{PART}: {sys.argv[1]}"], stdout=subprocess.PIPE, text=True, timeout=900, check=False)
print(run.stdout)
finds = [it.split(" FAILED ")[1] for it in run.stdout.splitlines() if " FAILED " in it]
if failures := [it for it in finds if ONLY in it]:
    print("FAIL:", failures[0])
    sys.exit(1)
sys.exit(2 if run.returncode and not finds else 0)
