#!/usr/bin/env python3
"""One attack of the audit's `all-at-once`, named by a word of it, while two nodes of five restart.

It fails for whatever the audit finds. That takes busy cores, and Go, as the audit does.
"""

import pathlib
import subprocess
import sys

AUDIT = pathlib.Path(__file__).resolve().parent.parent / "audit" / "run"

run = subprocess.run([AUDIT, f"all-at-once: {sys.argv[1]}"], stdout=subprocess.PIPE, text=True, timeout=900, check=False)
print(run.stdout)
if failures := [it.split(" FAILED ")[1] for it in run.stdout.splitlines() if " FAILED " in it]:
    print("FAIL:", failures[0])
    sys.exit(1)
sys.exit(2 if run.returncode else 0)
