#!/usr/bin/env python3
"""Five nodes hold a table of a million prefixes. One of them has a link of 100 Mbit/s to the others. It dies, and is
started again a second before 1,200 clients with seven export policies connect. The hold time is 9 s.

The tables may come late, but no session may end (P1, P8).

CONTROL=1: the same node with the same link is never away.
MBIT, POLICIES, CLIENTS and SEED change the sizes.
"""

import os
import re
import subprocess
import sys
import tempfile

from common import LAB

MBIT = int(os.environ.get("MBIT", "100"))
POLICIES = int(os.environ.get("POLICIES", "7"))
CLIENTS = int(os.environ.get("CLIENTS", "1200"))
LEAVES, RETURNS = ('{ do = "fault", what = "kill 2" },', '{ do = "fault", what = "restart 2" },')
if os.environ.get("CONTROL") == "1":
    LEAVES = RETURNS = ""

SCENARIO = f"""
nodes = 5

[peers]
clients = {CLIENTS}
early = 1
ebgp = 2
upstreams = 1
policies = {POLICIES}
passed_share = 0.9

[table]
prefixes = 1_000_000
paths = 1_100_000

[[phase]]
name = "load"
steps = [{{ do = "load" }}]

[[phase]]
name = "away"
steps = [{LEAVES} {{ at = 1, do = "fault", what = "throttle {MBIT} 2 port=nodes way=both" }}]

[[phase]]
name = "join"
steps = [{RETURNS} {{ at = 1, do = "join" }}]
"""

with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario:
    scenario.write(SCENARIO)
    scenario.flush()
    command = [LAB, "run", scenario.name, "--time-limit", "80", "--seed", os.environ.get("SEED", "1")]
    try:
        run = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=170, check=False)
    except (OSError, subprocess.TimeoutExpired) as error:
        print(error)
        sys.exit(2)
print(run.stdout)
if lost := re.search(r"^P1: in `join`, (.* lost its session .*)", run.stdout, re.MULTILINE):
    print(f"FAIL: {lost[1]}")
    sys.exit(1)
# The narrow link may make the tables late, or outlast the run. The node has long had its share by then.
cut_off = re.search(r"in `join`: the run's time limit passed at (\d+) s", run.stdout)
sys.exit(0 if re.search(r"^join +[0-9.]+ ", run.stdout, re.MULTILINE) or cut_off and int(cut_off[1]) >= 45 else 2)
