#!/usr/bin/env python3
"""Bug 949 in another family. An FRR 8.4 client with the manual's settings drops its flowspec rules when the cluster is lost.

Promises: H7 and F2.
Cause: it seems to be a limit of FRR. The case also passes once that page has a line on FRR and flowspec.

CONTROL=1 judges a unicast route instead. REMEDY=1 gives FRR and the source a second cluster, as the manual advises.
"""

from reports import *

FLOWSPEC = (1, 133)
FRR = """router bgp 65000
 bgp router-id 198.19.0.1
 bgp graceful-restart
 bgp graceful-restart notification
 bgp long-lived-graceful-restart stale-time 14400
 neighbor 198.18.0.1 remote-as 65000
 neighbor 198.18.0.1 timers connect 1
 address-family ipv4 flowspec
  neighbor 198.18.0.1 activate
"""


def check(net):
    network(net)
    settings = "graceful_restart = true\nlong_lived_stale_time = 14_400\nhold_time = 6"
    reflector = Cluster(net, 1, group("edges", "client", "ipv4 ipv4-flowspec", EDGES, settings))
    reflector.settle()
    text, sources = FRR, [net.peer("198.19.1.1", (V4, FLOWSPEC), hold=6)]
    if ENV("REMEDY"):
        twin = Cluster(net, 2, group("edges", "client", "ipv4 ipv4-flowspec", EDGES, settings))
        twin.settle()
        text = re.sub(r".*198\.18\.0\.1 .*\n", lambda it: it[0] + it[0].replace("198.18.0.1", twin.address), FRR)
        sources.append(dial(net, "198.19.1.1", twin, (V4, FLOWSPEC), hold=6))
    frr = Frr(net, 1, text)
    reach = attribute(0x80, 14, struct.pack("!HBBBBB", *FLOWSPEC, 0, 0, 5, 1) + nlri("21.0.0.0/24"))
    for source in sources:
        source.send(source.announcement([route(V4, "20.0.0.0/24")]) + update(reach + USUAL + attribute(0xC0, 16, b"\x80\x06" + bytes(6))))
    held = lambda: {"unicast": "20.0.0.0/24" in frr("show bgp ipv4"), "flowspec": "21.0.0.0/24" in frr("show bgp ipv4 flowspec detail")}
    assert until(lambda: all(held().values()), 20)
    time.sleep(2)
    reflector.kill(*reflector.names)
    assert until(lambda: frr.session()["bgpState"] != "Established", 15)
    time.sleep(2)
    family = "unicast" if CONTROL else "flowspec"
    return [f"2 s after its hold timer expired, FRR had dropped its {family} route"] * (not held()[family])


needs("/usr/lib/frr/bgpd", "vtysh")
main(check)
