#!/usr/bin/env python3
"""The layout of bug 279: seven nodes with no zones, and some clients with all copies on n0, n1 and n2. The way between those and the other
four loses its large packets for 3 s, seven times, each time a second after the cluster has become whole again. The hold time is 9 s.

MODE=once: it does so once, for 14 s. MODE=bridge: it is cut altogether, but n6 reaches both sides, so every session has a copy in a connected majority.
CONTROL=1: it does so only three times.
"""

from wiring import *

MODE = os.environ.get("MODE")
RACK = {"n0", "n1", "n2"}


def check(net):
    net.boot(segment(net, 7, 'gateways = ["198.18.0.254", "2001:db8::fe"]'), [f"n{i}" for i in range(7)])
    peers = [net.peer(f"198.19.1.{i}") for i in range(1, 21)]

    def copies(peer):
        shown = json.loads(net.ask("--json", "show", "peer", peer.address))
        return {shown["owner"], *shown["standbys"]}

    placed = {it: copies(it) for it in peers}
    assert RACK in placed.values()
    feed = next(it for it in peers if not placed[it] & RACK and "n6" in placed[it])

    def churn():
        for i in range(10**6):
            feed.send(feed.announcement([route(V4, f"16.0.{i % 100}.0/24")], attribute(0xC0, 8, struct.pack("!I", i) * 400)))
            time.sleep(0.05)

    background(churn)
    far, size = (range(3, 6), "") if MODE == "bridge" else (range(3, 7), "meta length gt 1000")
    rules = "".join(f"iifname n{x}-eth0 oifname n{y}-eth0 {size} drop;" for a in range(3) for b in far for x, y in ((a, b), (b, a)))
    rules = net.write("rules", f"table bridge t {{\nchain c {{ type filter hook forward priority 0; {rules} }}\n}}\n")
    began = time.monotonic()
    for turn in range(1 if MODE == "once" else 3 if CONTROL else 7):
        net.sh(None, f"nft -f {rules}; sleep {14 if MODE == 'once' else 3}; nft delete table bridge t; sleep 1")
        assert net.settle(60)
        time.sleep(1)
        say(f"outage {turn + 1}: the longest silence so far is {max(it.longest_silence for it in peers):.1f} s")
        if any(it.ended for it in peers):
            break
    print(*(it[11:] for it in net.log("out of service|leading|giving up|into service")[-14:]), sep="\n")
    print(*(f"{it.address} had its copies on {sorted(placed[it])}" for it in peers if it.ended), sep="\n")
    return ended(peers, began)


main(check, 220)
