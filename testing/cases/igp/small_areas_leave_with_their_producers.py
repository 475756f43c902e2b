#!/usr/bin/env python3
"""Bugs 1117 and 1257 in another form. Each of six areas has a pair of PEs, and two producers. All sessions end within 4 s, and no router dies.
Five of the six areas lose their routes until a feed returns.

Promises: K11 (the last costs stay while the feed is absent), K9.
Cause: `Costs::adopt` (outside/costs.rs) waited only after a loss of over `FEW_ROUTERS` in one step, and each step was the next one's base.

RETURN=1: one `apply` resets all producers together, and they return in turn. CONTROL=1: each area has three routers.
AWAY=1: only one area's producers leave, for over 25 s. REMEDY=1 gives the producers graceful restart.
"""

from connectors import *

# An area that stays away counts as dead, so only its sole paths must stay.
if ENV("REMEDY") or not ENV("AWAY"):
    from demotion import announce, connect

TEXT = config(rest=f"""[igp]
routers = ["10.255.0.1"]
track = ["10.255.0.0/24"]
[group.producers]
role = "client"
families = ["bgp-ls"]
graceful_restart = {"true" if ENV("REMEDY") else "false"}
[[peer]]
address = "198.19.8.0/24"
group = "producers"
""")
AREAS, SIZE = range(10, 70, 10), 3 if CONTROL else 2


def export(area):
    pair = [Producer(f"198.19.8.{area + it}", restart=120 if ENV("REMEDY") else None) for it in (1, 2)]
    for producer in pair:
        producer.router(1)
        for it in range(area, area + SIZE):
            producer.router(it), producer.link(1, it)
        producer.end()
    return pair


def check(lab):
    producers, withdrawn = [it for area in AREAS for it in export(area)], []
    for area in AREAS:
        announce(connect(f"198.19.0.{area}"), [route(V4, f"20.{area}.{it}.0/24") for it in range(100)], loopback(area))
    assert until(lambda: igp(lab)["routers"] == 1 + 6 * SIZE, 20)
    time.sleep(2)
    client = connect("198.19.1.1", seen=lambda _, key, __, found: found or withdrawn.append(key))
    assert until(lambda: len(client.table) == 600, 10)
    if ENV("RETURN") == "1":
        apply(lab, edited(lab, lambda it: it.replace('["bgp-ls"]', '["bgp-ls", "ipv4-sr-policy"]')))
        assert until(lambda: all(it.peer.ended for it in producers), 10)
        for area in AREAS:
            time.sleep(2.5)
            export(area)
    elif ENV("AWAY") == "1":
        for it in producers[:2]:
            it.peer.hang_up()
        time.sleep(22)
    else:
        for it in producers:
            it.peer.hang_up()
            time.sleep(0.33)
    time.sleep(8)
    say(said(cli(lab, "show", "igp")))
    assert not client.ended
    return [f"{len(withdrawn)} of 600 routes of living PEs were withdrawn"] * bool(withdrawn)


run(check, TEXT)
