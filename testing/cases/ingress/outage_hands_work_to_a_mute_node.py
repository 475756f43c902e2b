#!/usr/bin/env python3
"""The port of the last node sends no IP, as behind a wrong ACL; ARP passes. Its sessions and doors have moved, and all is well.
Then the router forwards nothing for 3 s, a third of the hold time, while it still answers ARP. No session may end (P8), and the sound nodes must keep the work.

PORT=mtu: the port loses its large packets instead, in both directions. OUTAGE=2: so many seconds. WAIT=15: so long after the first fault. CONTROL=1: there is no outage.
"""

from wiring import *

NODES, OUTAGE = int(os.environ.get("NODES", 3)), float(os.environ.get("OUTAGE", 3))
BAD = f"n{NODES - 1}"
RULES = {"mute": f"iifname {BAD}-eth1 ether type ip drop;",
         "mtu": "".join(f"{way}ifname {BAD}-eth1 meta length > 1000 drop;" for way in "io")}[os.environ.get("PORT", "mute")]


def check(net):
    net.boot(segment(net, NODES, 'gateways = ["198.18.0.254", "2001:db8::fe"]'), [f"n{n}" for n in range(NODES)])
    peers = [time.sleep(0.4) or net.peer(it, hold=9) for it in FAR[:8]]
    net.sh(None, "nft -f " + net.write("rules", f"table bridge t {{\nchain c {{ type filter hook forward priority 0; {RULES} }}\n}}\n"))
    time.sleep(float(os.environ.get("WAIT", 5)))
    assert not any(it.ended for it in peers) and f"Faulty: {BAD}" in net.ask("show", "cluster")
    began = time.monotonic()
    net.sh("r", f"echo {int(CONTROL)} >/proc/sys/net/ipv4/ip_forward")
    time.sleep(OUTAGE)
    net.sh("r", "echo 1 >/proc/sys/net/ipv4/ip_forward")
    say("the router is back")
    time.sleep(15)
    blamed = [it for it in re.findall(r"Faulty: (\w+), because the segment", net.ask("show", "cluster")) if it != BAD]
    print(*net.log("moving the|full role"), sep="\n")
    return ended(peers, began) + [f"the sound nodes {blamed} are called faulty, and {BAD} has all the work"] * bool(blamed)


main(check)
