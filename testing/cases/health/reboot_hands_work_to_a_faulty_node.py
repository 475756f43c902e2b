#!/usr/bin/env python3
"""The port of the last node sends no IPv4, and ARP passes. Its sessions and doors have moved, and all is well. Then the router restarts: it is gone for 3 s (REBOOT),
and for 5 s more (OUTAGE) answers ARP but forwards nothing. The hold time is 30 s. Afterwards the sound nodes must have the work, and new peers get in (P8).

PORT=mtu: the port loses its large packets instead, in both directions. CONTROL=1: the router stays.
"""

from wiring import *

NODES, OUTAGE = int(os.environ.get("NODES", 3)), float(os.environ.get("OUTAGE", 5))
REBOOT, HOLD = float(os.environ.get("REBOOT", 3)), int(os.environ.get("HOLD", 30))
BAD = f"n{NODES - 1}"
RULES = {"mute": f"iifname {BAD}-eth1 ether type ip drop;",
         "mtu": "".join(f"{way}ifname {BAD}-eth1 meta length > 1000 drop;" for way in "io")}[os.environ.get("PORT", "mute")]


def check(net):
    net.boot(segment(net, NODES, 'gateways = ["198.18.0.254", "2001:db8::fe"]'), [f"n{n}" for n in range(NODES)])
    peers = [time.sleep(0.4) or net.peer(it, hold=HOLD) for it in FAR[:8]]
    net.sh(None, "nft -f " + net.write("rules", f"table bridge t {{\nchain c {{ type filter hook forward priority 0; {RULES} }}\n}}\n"))
    time.sleep(float(os.environ.get("WAIT", 5)))
    assert not any(it.ended for it in peers) and f"Faulty: {BAD}" in net.ask("show", "cluster")
    began = time.monotonic()
    net.sh("r", f"echo {int(CONTROL)} >/proc/sys/net/ipv4/ip_forward")
    if not CONTROL:
        net.sh(None, f"ip link set r-eth0 nomaster; sleep {REBOOT}; ip link set r-eth0 master seg")
    time.sleep(OUTAGE)
    net.sh("r", "echo 1 >/proc/sys/net/ipv4/ip_forward")
    say("the router is back")
    time.sleep(12)
    blamed = [it for it in re.findall(r"Faulty: (\w+), because the segment", net.ask("show", "cluster")) if it != BAD]
    late = []
    for address in ("198.19.2.1", "198.19.2.2"):
        try:
            net.peer(address, patience=4)
        except OSError as error:
            late.append(f"{address} cannot connect: {error}")
    print(*net.log("moving the|full role"), sep="\n")
    return ended(peers, began) + late + [f"the sound nodes {blamed} are called faulty, and {BAD} has all the work"] * bool(blamed)


main(check)
