#!/usr/bin/env python3
"""After one node's death, BFD ends the sessions of a `local_addresses` address that the steering hook has yet to move.

The hook moves one address after the other, as the example for AWS does, in 7 s each. The hold time is three times the whole move.
BIRD has a session with BFD to each address. The node that has the routes is killed, and no session may end.
CONTROL=1 leaves the second address and its session out, and the hook takes all 14 s for the first.
"""

import os
import time

from common import SERVICE
from connectors_lib import ACQUIRED, OLD_REFLECTOR, Cloud, until
from speakers import say
from wiring import CONTROL, main

CALL_S = float(os.environ.get("CALL_S", "7"))
SESSIONS = {"ours": ("198.19.1.1", SERVICE), **({} if CONTROL else {"acquired": ("198.19.5.1", OLD_REFLECTOR)})}
BIRD = "router id 198.19.1.1;\nlog stderr all;\nprotocol device {}\nprotocol bfd { multihop { interval 300 ms; multiplier 3; }; }\n" + "".join(
    f"""protocol bgp {name} {{ router id {own}; local {own} as 65000; neighbor {service} as 65000; strict bind; bfd on; hold time 45;
    connect delay time 1; debug {{ states }}; ipv4 {{ import all; export none; }}; }}\n"""
    for name, (own, service) in SESSIONS.items()
)
WITH_BFD = '[[peer]]\naddress = "198.19.0.0/22"\ngroup = "clients"\nbfd.enabled = true\n'


def check(net):
    cloud = Cloud(net, 0.1, WITH_BFD + ("" if CONTROL else ACQUIRED + "bfd.enabled = true\n"))
    assert until(lambda: len(cloud.routes) == len(SESSIONS), 20)
    net.spawn("p", "bird", "bird", "-f", "-c", net.write("bird.conf", BIRD), "-s", f"{net.files}/bird.ctl")
    assert until(lambda: net.sh("p", f"birdc -s {net.files}/bird.ctl show bfd sessions", check=False).count(" Up ") == len(SESSIONS), 30)
    net.write("call-time", str(CALL_S * (1 + CONTROL)))
    time.sleep(12)
    holder = cloud.routes[SERVICE]
    net.nodes[holder].kill()
    say(f"{holder} is killed")
    assert until(lambda: holder not in cloud.routes.values(), 60)
    time.sleep(8)
    print(*net.log("session ended|session has ended|BFD")[-4:], sep="\n")
    return [f"BIRD's session `{name}` has ended" for name in SESSIONS if net.log(f"{name}: State changed to (stop|down|flush)")]


main(check, seconds=150)
