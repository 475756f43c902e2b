#!/usr/bin/env python3
"""Sessions that go by a standby share some 10 MB/s for each node, so their tables are still wrong 30 s after the input.

Three nodes with a network of their own, one feed over IPv4, and 150 clients over IPv6. n1's port drops the TCP that it
sends, as behind a wrong ACL, so its clients are detoured. Eight seconds later the feed sends 12 MB of routes.

FAULT=trunk: instead, the cable to the switch of n1 and n2 drops IPv6, as in bug 401. CONTROL=1: there is no fault.
"""

from wiring import *

CLIENTS, ROUTES = 150, 3000
TRUNK = [f"{way}ifname trunk ether type ip6" for way in "io"]
RULES = TRUNK if os.environ.get("FAULT") == "trunk" else ["iifname n1-eth1 meta l4proto tcp"]


def check(net):
    text = segment(net, 3, 'gateways = ["198.18.0.254", "2001:db8::fe"]')
    second_switch(net, "n1-eth1", "n2-eth1")
    net.boot(text, ["n0", "n1", "n2"])
    feed = net.peer("198.19.0.1")
    clients = [net.peer(f"2001:db8:1::1:{i + 1:x}") for i in range(CLIENTS)]
    for it in clients:
        # Each route fills a message, so it is enough to count those.
        it.routes = 0
        it._take = lambda body, it=it: setattr(it, "routes", it.routes + (len(body) > 3900))
    assert net.settle()
    if not CONTROL:
        net.sh(None, "nft add table bridge t; nft 'add chain bridge t c { type filter hook forward priority 0; }'")
        net.sh(None, ";".join(f"nft 'add rule bridge t c {it} drop'" for it in RULES))
    since = time.monotonic()
    time.sleep(8)
    own = lambda i: attribute(0xC0, 200, struct.pack("!I", i) + bytes(3900))
    feed.send(b"".join(feed.announcement([route(V4, f"16.{i % 251}.{i // 251}.0/24")], own(i)) for i in range(ROUTES)))
    assert wait_for(feed.acknowledged, 30)
    quiet = time.monotonic()
    behind = lambda: [it.routes for it in clients if it.routes < ROUTES]
    wait_for(lambda: time.sleep(0.2) or not behind(), 32)
    late = behind()
    say(f"{time.monotonic() - quiet:.1f} s after the input, {len(late)} clients lack routes")
    print(net.ask("show", "cluster"))
    wrong = [f"P3: after 32 s, {len(late)} of {CLIENTS} clients hold only {min(late)} to {max(late)} of {ROUTES} routes"] if late else []
    return wrong + ended(clients + [feed], since)


main(check)
