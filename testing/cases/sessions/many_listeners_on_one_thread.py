#!/usr/bin/env python3
"""Four nodes with one routing thread each hold 19,000 sessions with a hold time of 3 s, and one node dies. No session may end (P1).

On few cores the sessions already end while they join. CLIENTS=1000 is the control.
"""

import os
import pathlib
import subprocess
import sys

SCENARIO = pathlib.Path(__file__).resolve().parents[3] / "scenarios" / "many-listeners.toml"

command = ["stratus-lab", "run", SCENARIO, "--threads", "1", "--clients", os.environ.get("CLIENTS", "19000")]
run = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=900, check=False)
print(run.stdout)
if lost := [it.strip() for it in run.stdout.splitlines() if "P1" in it]:
    print("FAIL:", lost[0])
    sys.exit(1)
sys.exit(2 if run.returncode else 0)
