#!/usr/bin/env python3
"""The partial faults of P8 on the documents' own deployments, which the lab cannot build. No session may end, and all tables must be right.

LAYOUT= one-network (default), on-link, two-routers, one-gateway or racks.
FAULTS= some of large-in, large-out, deaf, mute, deaf-ipv4, mute-ipv6, lossy and carrier, with commas. Each strikes the port of
the next node for 12 s, beginning with number FIRST (0). Four fit into a run, and the first four are the default.
"""

from wiring import *

LAYOUT = os.environ.get("LAYOUT", "one-network")
FAULTS = os.environ.get("FAULTS", "large-in,large-out,deaf,mute").split(",")
RULES = {
    "large-in": ["oifname @ meta length gt 1400"],
    "large-out": ["iifname @ meta length gt 1400"],
    "deaf": ["oifname @"],
    "mute": ["iifname @"],
    "deaf-ipv4": ["oifname @ ether type ip"],
    "mute-ipv6": ["iifname @ ether type ip6"],
    "lossy": ["oifname @ numgen random mod 100 < 10", "iifname @ numgen random mod 100 < 10"],
}
GATEWAYS, SECOND = ["198.18.0.254", "2001:db8::fe"], ["198.18.0.253", "2001:db8::fd"]


def build(net):
    """Returns the configuration, the number of nodes, and the peers."""
    steering = lambda gateways, on_link=(): f"gateways = {json.dumps(gateways)}\non_link = {json.dumps(on_link)}"
    if LAYOUT == "racks":
        return fabric(net), 3, FAR[:8]
    if LAYOUT == "one-network":
        return segment(net, 3, steering(GATEWAYS), inner=False), 3, FAR
    if LAYOUT == "on-link":
        return segment(net, 3, steering(GATEWAYS, ON_LINK)), 3, NEAR + FAR[:4]
    if LAYOUT == "one-gateway":
        return segment(net, 3, steering(GATEWAYS[:1], ON_LINK[1:])), 3, FAR[:8] + NEAR[8:]
    assert LAYOUT == "two-routers"
    text = segment(net, 4, "")
    net.host("r2", routes=True)
    net.plug("r2", "eth0", "seg", SECOND[0] + "/24", SECOND[1] + "/64")
    net.plug("r2", "eth1", "far", "10.9.0.3/24", "fd09::3/64")
    net.sh("r2", "ip route add 198.19.0.0/16 via 10.9.0.2; ip route add 2001:db8:1::/48 via fd09::2")
    for n in range(4):
        text = text.replace(f'name = "n{n}"\n', f'name = "n{n}"\ngateways = {json.dumps([GATEWAYS, SECOND][n // 2])}\n')
    return text, 4, FAR


def check(net):
    text, count, peers = build(net)
    net.boot(text, [f"n{n}" for n in range(count)])
    time.sleep(2)
    load = Load([peers[0], peers[-1]], peers[1:-1], families=(V4,), prefixes=100, rate=20, padding=1500)
    assert not load.verdict()
    for turn, fault in enumerate(FAULTS, int(os.environ.get("FIRST", 0))):
        port = f"n{turn % count}-eth1"
        load.start()
        time.sleep(1)
        net.sh(None, "nft add table bridge t; nft 'add chain bridge t c { type filter hook forward priority 0; }'")
        rules = [f"nft 'add rule bridge t c {it.replace('@', port)} drop'" for it in RULES.get(fault, ())]
        net.sh(None, ";".join(rules) if fault != "carrier" else f"ip link set {port} down")
        time.sleep(12)
        found = load.verdict()
        say(f"{fault} at {port}: the longest pause was {load.longest_pause:.1f} s")
        if found:
            print(*net.log("moving the|taking a node|full role|leading|no longer|session ended"), net.ask("show", "cluster"), sep="\n")
            return [f"{fault} at {port}: {it}" for it in found]
        net.sh(None, f"nft delete table bridge t; ip link set {port} up")
        if LAYOUT == "racks":
            net.sh(f"n{turn % count}", f"ip route replace default via 198.18.1{turn % count}.1")
        assert net.settle(30)
    return []


main(check)
