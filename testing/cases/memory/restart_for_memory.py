#!/usr/bin/env python3
"""Needs STRATUS_BIN to be a build with the feature `planted`. Peers have all nodes lose so much memory in export that they want to restart.

`file`: the configuration file has a mistake meanwhile, so no node may go. Once it is mended, all restart.
`term`: the first node to restart gets SIGTERM just as it does, and must stop.
"""

import signal

from common import *


def terminate_the_first(lab):
    logs = {pid: open(f"{lab.files}/n{node}.log") for node, pid in lab.pids().items()}
    while not (going := [pid for pid, log in logs.items() if "starting again" in log.read()]):
        pass
    os.kill(int(going[0]), signal.SIGTERM)


def check(lab):
    assert lab.log("planted bugs")
    clients, path = [Peer(f"198.19.0.{n}") for n in range(1, 13)], f"{lab.files}/stratus.toml"
    length = os.path.getsize(path)
    if sys.argv[1] == "file":
        with open(path, "a") as file:
            file.write("\n[[mistake\n")
    else:
        background(terminate_the_first, lab)
    for number in range(1, 5):
        Peer(f"198.19.1.{number}").announce(f"17.0.{number}.0/24", attribute(0x80, 4, struct.pack("!I", 4_200_000_067)))
        time.sleep(1)
    assert wait_for(lambda: lab.log("this node restarts"), 10)
    time.sleep(5)
    running, expected = len(lab.pids()), 3 if sys.argv[1] == "file" else 2
    complaints = [f"{running} nodes run, and not {expected}"] * (running != expected)
    if sys.argv[1] == "file":
        os.truncate(path, length)
        have_restarted = wait_for(lambda: len(lab.log("ready: this node")) == 6, 30)
        complaints += ["the nodes did not restart from the mended file"] * (not have_restarted)
    return complaints + [f"{it.address}: {it.ended}" for it in clients if it.ended]


run(check, config(rest="[memory]\nbudget_mib = 256\n"))
