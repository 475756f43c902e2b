#!/usr/bin/env python3
"""Bug 1950. A router goes on forwarding on the segment, but answers no ARP or neighbour discovery. No session may end.

By default it has lost its uplink and given the gateway's addresses to a second router, whose announcement the nodes have missed.
With HOW=kill it is sound, and the node with the ingress address dies. With HOW=cut that node's port is cut off.
"""

from wiring import *

HOW, HOLD_S = os.environ.get("HOW"), 9
GATEWAYS = ["198.18.0.254/24", "2001:db8::fe/64"]
SILENCE = """table arp t { chain in { type filter hook input priority 0; arp operation request arp daddr ip 198.18.0.254 drop; }; }
table ip6 t { chain in { type filter hook input priority 0; icmpv6 type nd-neighbor-solicit drop; }; }
"""


def add_second_router(net):
    net.sh("r", "echo 1 >/proc/sys/net/ipv4/conf/eth0/promote_secondaries")
    net.sh("r", "ip address add 198.18.0.252/24 dev eth0; ip address add 2001:db8::fc/64 dev eth0")
    net.host("r2", routes=True)
    net.plug("r2", "eth0", "seg", "198.18.0.253/24", "2001:db8::fd/64")
    net.plug("r2", "eth1", "far", "10.9.0.3/24", "fd09::3/64")
    net.sh("r2", "ip route add 198.19.0.0/16 via 10.9.0.2; ip route add 2001:db8:1::/48 via fd09::2")


def move_the_gateways(net):
    net.sh("r2", ";".join(f"ip address add {it} dev eth0" for it in GATEWAYS))
    net.sh("r", ";".join(f"ip address del {it} dev eth0" for it in GATEWAYS) + "; ip link set eth1 down")
    net.sh("p", "ip route replace default via 10.9.0.3; ip route replace default via fd09::3")


def fail_the_ingress_node(net):
    net.sh("r", f"nft -f {net.write('silence.nft', SILENCE)}")
    time.sleep(2)
    mac = re.search(r"lladdr (\S+)", net.sh("r", "ip neigh show 198.18.0.1"))[1]
    holder = next(it for it in net.nodes if mac in net.sh(it, "ip link show eth1"))
    if HOW == "kill":
        net.nodes[holder].kill()
    else:
        net.sh(None, f"ip link set {holder}-eth1 nomaster")
    return [holder]


def check(net):
    text = segment(net, 3, 'gateways = ["198.18.0.254", "2001:db8::fe"]')
    add_second_router(net)
    net.boot(text, ["n0", "n1", "n2"])
    peers = [net.peer(it, (V4,), hold=HOLD_S) for it in FAR]
    began = time.monotonic()
    failed = (fail_the_ingress_node if HOW else move_the_gateways)(net) or []
    time.sleep(HOLD_S + 2)
    faulty = [it["name"] for it in net.cluster()["nodes"] if it["fault"]]
    return ended(peers, began) + [f"{faulty} are faulty, and not {failed}"] * (faulty != failed)


if not shutil.which("nft"):
    sys.exit(2)
main(check)
