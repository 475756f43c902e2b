#!/usr/bin/env python3
"""Three nodes have one link of 100 Mbit/s each, and `link_mbit` says so. 6,000 clients join a table of 8,000 prefixes.

The tables should go out at that rate, with no node taken out and no session lost. But each waiting connection may send
4,096 bytes twice a second beside the token bucket, so 2,000 clients a node overfill the link, and heartbeats wait behind them.

With CONTROL=1 a sixth of the clients join a table six times as large. With CONTROL=free all 6,000 join, and the link is not capped.
CLIENTS and MBIT change the sizes.
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile

from common import LAB

CONTROL, MBIT = os.environ.get("CONTROL"), int(os.environ.get("MBIT", "100"))
PARTS = 6 if CONTROL == "1" else 1
CAP = f'{{ do = "cap", mbit_s = {MBIT}, queue_ms = {os.environ.get("QUEUE_MS", "1000")} }}, ' * (CONTROL != "free")
SCENARIO = f"""nodes = 3
link_mbit = {MBIT}
many_doors = true
[limits]
depositions = 0
[peers]
clients = {int(os.environ.get("CLIENTS", "6000")) // PARTS}
early = 4
border_routers = 1
edge_routers = 3
non_clients = 2
ebgp = 8
upstreams = 2
take_full = 2
[table]
prefixes = {8000 * PARTS}
paths = {24000 * PARTS}
[[phase]]
name = "load"
steps = [{CAP}{{ do = "load" }}]
[[phase]]
name = "join"
steps = [{CAP}{{ do = "join" }}]
"""

with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
    file.write(SCENARIO)
    file.flush()
    done = subprocess.run([LAB, "run", file.name, "--time-limit", "120"], capture_output=True, text=True, check=False)
said = done.stdout + done.stderr
print(said[-1800:])
if kept := re.search(r"are kept in (\S+)", said):
    shutil.rmtree(kept[1], ignore_errors=True)
sys.exit(0 if not done.returncode else 1 if re.search(r"lost its session|healthy\)", said) and "FELL BEHIND" not in said else 2)
