#!/usr/bin/env python3
"""One client of nine loses power, and all nodes are sound. Until its session has timed out, the cluster must call no node faulty, and not itself degraded.
With `routed`, there are three racks. CONTROL=1 has only the door's port drop that client's packets, which must be reported as a fault."""

from operating import *

DEAD = "198.19.0.9"


def check(lab):
    assert settle(lab)
    peers = [Speaker(f"198.19.0.{n}") for n in range(1, 10)]
    time.sleep(3)
    nodes = lab.ask("show", "cluster")["cluster"]["nodes"]
    for number, node in enumerate(nodes):
        if node["doors"] or not CONTROL:
            lab.fault("lose", 100, number, "port=peers", "way=in", f"peer={DEAD}/32")
    found, until = set(), time.monotonic() + HOLD_S + 3
    while time.monotonic() < until:
        cluster = lab.ask("show", "cluster")["cluster"]
        found |= {f"{it['name']} is called faulty" for it in cluster["nodes"] if it["fault"]}
        found |= {"the cluster is degraded"} if cluster["degraded"] or not cluster["failures_tolerated"] else set()
    print(events := said(cli(lab, "events")))
    found |= {f"the events say `{it}`" for it in ("degraded", "loses its") if it in events}
    if CONTROL:
        return ["the fault was not reported"] * (len(found) < 4) + [it.ended for it in peers if it.ended]
    return sorted(found) + [it.ended for it in peers[:-1] if it.ended]


run_lab(check, both_versions(), flags=["--racks", 3] * ("routed" in sys.argv), seconds=90)
