#!/usr/bin/env python3
"""Under a steering hook, a node that peers do not reach is not accused for a third of the hold time after a move, but BFD waits 10 s.

The hook takes 0.1 s. BIRD has a session with BFD and a hold time of 90 s. An access list drops the peers' packets to the node that is next
in turn, which harms nobody. Then the node that has the route is drained. Ingress failover should pass the deaf node over, and no
session may end. CONTROL=1 has the access list before the third node.
"""

import time

from common import SERVICE
from connectors_lib import Cloud, until
from speakers import say
from wiring import CONTROL, main

BIRD = f"""router id 198.19.1.1;
log stderr all;
protocol device {{}}
protocol bfd {{ multihop {{ interval 300 ms; multiplier 3; }}; }}
protocol bgp ours {{ local 198.19.1.1 as 65000; neighbor {SERVICE} as 65000; strict bind; bfd on; hold time 90;
    connect delay time 1; debug {{ states }}; ipv4 {{ import all; export none; }}; }}
"""
WITH_BFD = '[[peer]]\naddress = "198.19.0.0/22"\ngroup = "clients"\nbfd.enabled = true\n'


def check(net):
    cloud = Cloud(net, 0.1, WITH_BFD)
    assert until(lambda: cloud.routes, 20)
    net.spawn("p", "bird", "bird", "-f", "-c", net.write("bird.conf", BIRD), "-s", f"{net.files}/bird.ctl")
    assert until(lambda: " Up " in net.sh("p", f"birdc -s {net.files}/bird.ctl show bfd sessions", check=False), 30)
    time.sleep(12)
    assert cloud.routes[SERVICE] == "n2", "the order of the nodes has changed"
    rule = f"oifname v{0 if CONTROL else 1} ip saddr 198.19.0.0/16 drop"
    net.sh("r", f"nft 'add table inet cloud; add chain inet cloud acl {{ type filter hook forward priority 0; }}; add rule inet cloud acl {rule}'")
    say("draining n2")
    say(net.stratus("n2", "node", "drain", "n2", seconds=45))
    until(lambda: cloud.routes[SERVICE] == ("n1" if CONTROL else "n0"), 40)
    time.sleep(8)
    print(*net.log("session ended|session has ended|BFD|ours: State")[-5:], sep="\n")
    return ["BIRD's session has ended"] * bool(net.log("ours: State changed to (stop|down|flush)"))


main(check, seconds=170)
