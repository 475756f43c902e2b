#!/usr/bin/env python3
"""The router stops sending the nodes' probes back (an ACL on UDP port 3785). Nothing else is wrong, and all sessions go on.
docs/deployment.md names one cost of that: a fault between the router and a door goes unnoticed. So `node drain` and a restart must still work.

CONTROL=1 leaves the ACL out. Each node has a door; HOW=racks uses `routed` steering."""

from operating import *

HOW = ENV("HOW", "doors")
ACL = "table inet acl { chain through { type filter hook forward priority 0; udp dport 3785 drop; }; }\n"


def check(lab):
    peers = [Speaker(f"198.19.1.{i + 1}", (V4,)) for i in range(12)]
    assert settle(lab)
    time.sleep(4)
    if not CONTROL:
        subprocess.run(["nft", "-f", "-"], input=ACL, text=True, check=True)
    time.sleep(int(ENV("WAIT", 12)))
    print(said(cli(lab, "show", "cluster")))
    assert not any(it.ended for it in peers), "a session ended before the command"
    found = []
    for node in range(3):
        done = cli(lab, "node", "drain", f"n{node}")
        print(said(done))
        found += [f"the drain of n{node} is refused"] * bool(done.returncode)
        cli(lab, "node", "undrain", f"n{node}")
        time.sleep(2)
    os.kill(int(lab.pids()[2]), 15)
    if not wait_for(lambda: time.sleep(0.2) or 2 not in lab.pids(), 20):
        found.append("n2 still runs 20 s after SIGTERM")
    lost = [it.ended for it in peers if it.ended]
    return found + [f"{len(lost)} sessions ended"] * bool(lost)


run_lab(check, config(), flags=[f"--{HOW}", 3], seconds=150)
