#!/usr/bin/env python3
"""Bug 282 with a switch that hangs: it has n0 and the router, and forwards nothing, but its ports keep their carrier.
The `on_link` peers, n1 and n2 are on the other switch. They are a connected majority that reaches every peer, so no session may end (P8).

MODE=trunk: nothing hangs, but the router is down, and later the cable between the switches is cut.
CONTROL=1: the router is on the other switch (with MODE=trunk: and stays up).
"""

from wiring import *


def check(net):
    text = segment(net, 3, f'gateways = ["198.18.0.254", "2001:db8::fe"]\non_link = {json.dumps(ON_LINK)}')
    ports = ["n0-eth1"] + ["r-eth0"] * (not CONTROL)
    second_switch(net, *ports)
    net.boot(text, ["n0", "n1", "n2"])
    peers = [net.peer(it) for it in NEAR]
    time.sleep(3)
    if os.environ.get("MODE") == "trunk":
        net.sh(None, "true" if CONTROL else "ip link set r-eth0 down")
        time.sleep(3)
        began = time.monotonic()
        net.sh(None, "ip link set trunk down")
    else:
        began = time.monotonic()
        rules = "".join(f"iifname {it} drop;" for it in [*ports, "trunk2"])
        net.sh(None, "nft -f " + net.write("rules", f"table bridge t {{\nchain c {{ type filter hook forward priority 0; {rules} }}\n}}\n"))
    time.sleep(5)
    print(net.ask("show", "cluster"))
    time.sleep(15)
    print(*net.log("moving the"), sep="\n")
    return ended(peers, began)


main(check)
