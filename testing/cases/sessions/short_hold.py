#!/usr/bin/env python3
"""The slowest remedies of P8, for peers with a hold time of 3 s, under `link` steering. No session may end.

The arguments name the faults to be tried, by default all. NODES sets the size of the cluster, and ROUNDS how often each is tried.
"""

from speakers import *

FAULTS = {
    "door-acl": "lose 100 door port=peers way=in peer=198.19.0.0/16",
    "door-acl-large": "lose 100 door port=peers way=in peer=198.19.0.0/16 over=1000",
    "small-mtu": "mtu 1200 port=router",
    "leader-large": "lose 100 leader port=nodes over=1000",
    "leader-deaf": "lose 100 leader port=nodes way=in over=1000",
    "follower-large": "lose 100 {follower} port=nodes over=1000",
    "one-connection": "lose 100 leader port=nodes way=both with={follower} connection=0",
    "other-connection": "lose 100 leader port=nodes way=both with={follower} connection=1",
}


def check(lab):
    complaints = []
    for name in (sys.argv[1:] or list(FAULTS)) * int(os.environ.get("ROUNDS", 1)):
        assert settle(lab, 90)
        load = Load(["198.19.0.1", "198.19.0.2"], [f"198.19.1.{i + 1}" for i in range(20)], hold=3, rate=600, padding=250)
        assert not load.verdict()
        load.start()
        time.sleep(1)
        follower = (number(cluster(lab)["leader"]) + 1) % lab.nodes
        lab.fault(*FAULTS[name].format(follower=follower).split())
        time.sleep(8)
        lab.fault("heal")
        found = load.verdict()
        say(f"{name}: longest silence {max(it.longest_silence for it in load.listeners + load.sources):.2f} s", *found)
        complaints += [f"{name}: {it}" for it in found]
        load.close()
    return complaints


run_lab(check, both_versions(), int(os.environ.get("NODES", 3)))
