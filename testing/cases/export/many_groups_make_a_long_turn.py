#!/usr/bin/env python3
"""Three nodes on two cores send first tables to 300 clients, each with a policy of its own. None may be taken out.

CONTROL=1: all clients have one policy.
"""

import os
import pathlib
import re
import subprocess
import sys
import tempfile

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
carrier = pathlib.Path(__file__).resolve().parents[3] / "scenarios" / "carrier.toml"
policies = 1 if os.environ.get("CONTROL") == "1" else 300
flags = f"--nodes 3 --threads 2 --clients 300 --policies {policies} --prefixes 30000 --until cold-start"
text = carrier.read_text().replace("rate = 200, seconds = 30", "rate = 200, seconds = 1")
with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario:
    scenario.write(text)
    scenario.flush()
    command = ["stratus-lab", "run", scenario.name, *flags.split()]
    run = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=900, check=False)
print(run.stdout)
if re.search(r"taken out \([1-9]\d* healthy\)", run.stdout):
    print("FAIL: a healthy node was taken out")
    sys.exit(1)
sys.exit(2 if run.returncode else 0)
