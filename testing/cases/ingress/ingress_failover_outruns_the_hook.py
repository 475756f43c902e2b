#!/usr/bin/env python3
"""Ingress failover gives a node 2 to 5 s, so a steering hook that takes 6 s is killed again and again before it has moved the route.

A hook may take 30 s, and the peers' hold time is three times what a move takes, as docs/clouds.md asks. No session may end.
`upgrade`: the sessions are handed over to a cluster on other machines.
`filter`: the network drops TCP port 179 to the node that has the route, as a wrong access list would.
`death`: that node is killed, which holds.
CALL_S sets the hook's time. With LATE=1 the hook returns at once, and the network obeys so much later.
WATCH_S says how long to watch. CONTROL=1 makes the time 1 s.
"""

import os
import subprocess
import sys
import time

import two_clusters
from common import SERVICE, STRATUS
from connectors_lib import Cloud, until
from speakers import say
from wiring import CONTROL, main

ROW = sys.argv[1] if sys.argv[1:] else "filter"
CALL_S = int(os.environ.get("CALL_S", "6"))
HOLD = int(os.environ.get("HOLD", 3 * CALL_S))


def shadow(net, cloud):
    text = cloud.text
    for i in range(3):
        text = text.replace(f"10.2.{i}.", f"10.2.{i + 3}.")
    side = two_clusters.Side(net, "new", ["n3", "n4", "n5"], 7180, text)
    subprocess.run([STRATUS, "init", "--config", side.file], check=True, stdout=subprocess.DEVNULL)
    side.create("--shadow")
    side.start()
    side.settle()
    return side


def check(net):
    cloud = Cloud(net, 0.1, spares=ROW == "upgrade")
    new = ROW == "upgrade" and shadow(net, cloud)
    assert until(lambda: cloud.routes, 20)
    # As among real routers, their KEEPALIVEs are spread over time.
    peers = [time.sleep(HOLD / 3 / 24) or cloud.call(f"198.19.1.{n}", SERVICE, hold=HOLD) for n in range(1, 25)]
    if "LATE" in os.environ:
        cloud.late_s = 1 if CONTROL else CALL_S
    else:
        net.write("call-time", str(1 if CONTROL else CALL_S))
    time.sleep(3)
    holder, began = cloud.routes[SERVICE], time.time()
    if ROW == "upgrade":
        status, text = new.do("upgrade", "run", "--node", "n0", "--from", f"{net.files}/stratus.toml", "--to", new.file, "--force", seconds=60)
        assert status == 0, text
        say(f"the hand-over has succeeded after {time.time() - began:.0f} s")
    elif ROW == "filter":
        rule = f"oifname v{holder[1]} ip daddr {SERVICE} tcp dport 179 drop"
        net.sh("r", f"nft 'add table inet cloud; add chain inet cloud acl {{ type filter hook forward priority 0; }}; add rule inet cloud acl {rule}'")
    else:
        net.nodes[holder].kill()
    has_moved = until(lambda: cloud.routes[SERVICE] != holder, min(100, 2.6 * HOLD))
    say(f"the route has {'moved' if has_moved else 'not moved'} after {time.time() - began:.0f} s")
    until(lambda: time.time() > began + float(os.environ.get("WATCH_S", min(100, 2.6 * HOLD))) or all(it.ended for it in peers), 100)
    say("runs began:", ", ".join(f"{node} at {at - began:.0f} s" for at, node, _ in cloud.runs() if at > began)[:400])
    lost = [it for it in peers if it.ended]
    return [f"{len(lost)} of {len(peers)} sessions ended: {sorted({it.ended for it in lost})}"] * bool(lost)


main(check, seconds=175)
