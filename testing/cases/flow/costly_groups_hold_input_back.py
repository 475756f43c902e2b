#!/usr/bin/env python3
"""150 clients in 50 locations, each with a policy of its own, take a burst of 100,000 updates a second for 7 s.
The tables must be right within 30 s of its end. This is `carrier`, cut down to four cores.

CONTROL=1: all clients have one location and one policy.
"""

import os
import pathlib
import re
import subprocess
import sys
import tempfile

text = (pathlib.Path(__file__).resolve().parents[3] / "scenarios" / "carrier.toml").read_text()
text = text.replace("rate = 100_000, seconds = 15", "rate = 100_000, seconds = 7")
if os.environ.get("CONTROL") == "1":
    text = re.sub(r"(locations|policies) = 50", r"\1 = 1", text)
with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario:
    scenario.write(text)
    scenario.flush()
    command = ["stratus-lab", "run", scenario.name, "--nodes", "3", "--clients", "150", "--prefixes", "5000", "--until", "burst"]
    run = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=900, check=False)
print(run.stdout)
if run.returncode or not (burst := re.search(r"^burst +([0-9.]+)", run.stdout, re.MULTILINE)):
    sys.exit(2)
if float(burst[1]) > 7 + 30:
    print(f"FAIL: a burst of 7 s took {burst[1]} s")
    sys.exit(1)
