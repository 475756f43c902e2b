#!/usr/bin/env python3
"""n3 is removed, but the nodes' files still name it. After a loss of power n0 and n1 wait for n2, and n3 is started by mistake.
"A removed node's certificate stops working" (docs/deployment.md), so `cluster stop --force` there must stop no other node."""

from speakers import *


def check(lab):
    assert settle(lab)
    lab.fault("kill", 3)
    time.sleep(1)
    assert not lab.on(0, STRATUS, "node", "remove", "n3").returncode
    time.sleep(1)
    lab.fault("kill", 0, 1, 2)
    lab.fault("restart", 0, 1, 3)
    time.sleep(10)
    print(lab.on(3, STRATUS, "--socket", f"{lab.files}/n3.sock", "cluster", "stop", "--force").stdout)
    time.sleep(3)
    return [f"these nodes run: {list(lab.pids())}"] * (list(lab.pids()) != [0, 1])


run_lab(check, both_versions(), nodes=4)
