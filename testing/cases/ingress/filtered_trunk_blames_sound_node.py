#!/usr/bin/env python3
"""The segment has two switches: n0 and n1 are on one, n2 and the router on the other. The nodes' own links are on another network.
The cable between the switches stops passing IPv4, as behind a wrong ACL; ARP passes. n2 is sound and reaches every peer, so no session may end (P8).
After the repair all nodes must get their work back.

MODE=in: only the way towards n0 and n1 loses IPv4. MODE=out: only the way from them. MODE=ports: the ports of n0 and n1 lose it in both directions (bug 286 with `way=both`).
NODES=5 BEYOND=0,1,4: so many nodes, of which these are beyond the cable. DOORS=1: each node has an ECMP next hop. MIXED=1: some hold times are 90 s, or none.
RESTART=n0: that node is killed and started again during the fault.
With `shown`, the sessions may end, but `show cluster` must call n2 no more than suspected, before and after they do, and n2 must not be drained.
CONTROL=1: the cable loses ARP too. Then all work moves to n2.
"""

from wiring import *

NODES = int(os.environ.get("NODES", 3))
BEYOND = [int(it) for it in os.environ.get("BEYOND", "0,1").split(",")]
WAYS = {"both": ["iifname trunk", "oifname trunk"], "in": ["iifname trunk"], "out": ["oifname trunk"],
        "ports": [f"{way}ifname n{n}-eth1" for way in "io" for n in BEYOND]}[os.environ.get("MODE", "both")]
DOORS = [f"198.18.0.{101 + n}" for n in range(NODES) if os.environ.get("DOORS")]
HOLDS = (9, 90, 0) if os.environ.get("MIXED") else (9,)


def misleading(net):
    shown = net.ask("show", "cluster")
    is_wrong = "Faulty: n2" in shown or "Unknown:" not in shown or "no more failures" not in shown
    return [f"it says: {shown}"] * is_wrong + ["n2 was drained"] * (net.stratus("n0", "node", "drain", "n2")[0] == 0)


def check(net):
    text = segment(net, NODES, f'gateways = ["198.18.0.254", "2001:db8::fe"]\ndoors = {json.dumps(DOORS)}')
    second_switch(net, "r-eth0", *(f"n{n}-eth1" for n in range(NODES) if n not in BEYOND))
    if DOORS:
        net.sh("r", "ip route add 198.18.0.1/32 " + " ".join(f"nexthop via {it}" for it in DOORS))
    net.boot(text, [f"n{n}" for n in range(NODES)])
    peers = [net.peer(it, hold=HOLDS[at % len(HOLDS)]) for at, it in enumerate(FAR[:8])]
    time.sleep(3)
    began = time.monotonic()
    rules = "".join(f"{it} {'' if CONTROL else 'ether type ip'} drop;" for it in WAYS)
    net.sh(None, "nft -f " + net.write("rules", f"table bridge t {{\nchain c {{ type filter hook forward priority 0; {rules} }}\n}}\n"))
    say("the fault begins")
    time.sleep(5)
    print(net.ask("show", "cluster"))
    if "shown" in sys.argv:
        return misleading(net) + (wait_for(lambda: all(it.ended for it in peers), 30) and misleading(net) or [])
    if name := os.environ.get("RESTART"):
        net.nodes[name].kill()
        net.nodes[name].wait()
        net.start(name)
    time.sleep(15)
    net.sh(None, "nft delete table bridge t")
    say(f"repaired; the longest silence was {max(it.longest_silence for it in peers if it.hold == 9):.1f} s")
    is_whole = net.settle(20)
    print(*net.log("moving the|full role"), sep="\n")
    return ended(peers, began) + ["the cluster is not whole after the repair"] * (not is_whole)


main(check)
