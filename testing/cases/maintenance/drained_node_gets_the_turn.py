#!/usr/bin/env python3
"""n2's port loses IPv4, and the operator drains n2 to have it looked at. Meanwhile the router forwards nothing for 3 s, and answers ARP.
The two sound nodes serve all peers throughout, and must not be called faulty. When n2 is undrained with its port no better, no session may end (P8).

The port only fails to send. PORT=both: it does not receive either. CONTROL=1: there is no outage.
"""

from wiring import *

RULES = "".join(f"{way}ifname n2-eth1 ether type ip drop;" for way in ("io" if os.environ.get("PORT") == "both" else "i"))


def check(net):
    net.boot(segment(net, 3, 'gateways = ["198.18.0.254", "2001:db8::fe"]'), ["n0", "n1", "n2"])
    peers = [time.sleep(0.3) or net.peer(it, hold=9) for it in FAR[:8]]
    net.sh(None, "nft -f " + net.write("rules", f"table bridge t {{\nchain c {{ type filter hook forward priority 0; {RULES} }}\n}}\n"))
    time.sleep(3)
    assert not net.stratus("n0", "node", "drain", "n2")[0]
    time.sleep(3)
    net.sh("r", f"echo {int(CONTROL)} >/proc/sys/net/ipv4/ip_forward; sleep 3; echo 1 >/proc/sys/net/ipv4/ip_forward")
    time.sleep(8)
    shown = net.ask("show", "cluster")
    print(*(it for it in shown.splitlines() if not it.startswith("Broken")), sep="\n")
    blamed = re.findall(r"Faulty: (n[01]), because the segment", shown)
    assert not any(it.ended for it in peers)
    began = time.monotonic()
    assert not net.stratus("n0", "node", "undrain", "n2")[0]
    time.sleep(13)
    return ended(peers, began) + [f"{blamed} had all sessions, and were said to have none as no peer answered them"] * bool(blamed)


main(check)
