#!/usr/bin/env python3
"""A client's ROUTE-REFRESH is not answered for tens of seconds while another peer of its node keeps sending.

Three nodes are MS (45) ms apart each way. Three eBGP peers, one on each node, change one losing path 50 times a second,
so no best path changes and the clients are idle. Three clients, one on each node, then ask for a refresh of a table of
ten routes, three times. Each refresh must begin within 8 s. It needs three round trips.

CONTROL=1: the eBGP peers send nothing.
"""

from operating import *

MS, KEYS = int(ENV("MS", 45)), many(10)


def one_on_each_node(lab, addresses, **options):
    found = {}
    for address in addresses:
        peer = Speaker(address, (V4,), hold=90, **options)
        if found.setdefault(owner(lab, address), peer) is not peer:
            peer.hang_up()
        if len(found) == lab.nodes:
            return list(found.values())


def check(lab):
    assert settle(lab)
    best = Speaker("198.19.0.1", (V4,), hold=90)
    best.send(best.announcement(KEYS))
    busy = one_on_each_node(lab, [f"198.18.1.{n}" for n in range(1, 40)])
    clients = one_on_each_node(lab, [f"198.19.1.{n}" for n in range(1, 40)], refresh=True)
    lab.fault("delay", MS, "all", "port=nodes")
    time.sleep(2)
    assert settle(lab) and all(len(it.table) == len(KEYS) for it in clients)

    def churn(peer):
        for n in range(10**9):
            peer.send(peer.announcement(KEYS[:1], tag(n)))
            time.sleep(0.02)

    for it in busy * (not CONTROL):
        background(churn, it)
    for _ in range(3):
        time.sleep(2)
        asked, waits = time.monotonic(), {}
        for it in clients:
            it.refreshes.clear()
            it.refresh(V4)

        def have_all_begun():
            waits.update({it: time.monotonic() - asked for it in clients if it.refreshes and it not in waits})
            return len(waits) == len(clients)

        wait_for(have_all_begun, 45)
        say("the refreshes began after", [f"{waits[it]:.1f} s" if it in waits else "over 45 s" for it in clients])
        assert not any(it.ended for it in clients)
        if late := [it for it in clients if waits.get(it, 45) > 8]:
            return [f"{len(late)} of {len(clients)} refreshes had not begun after 8 s"]
    return []


run_lab(check, both_versions(hold=90), flags=["--threads", 2], seconds=120)
