#!/usr/bin/env python3
"""A border router and an inner router export an area. The border router stops exporting that area, which
lives on. Later the inner producer restarts, with long-lived graceful restart.
Its stale routes are ignored, and the routes of all the area's living PEs are withdrawn.

Promises: K9, and docs/igp.md: the last costs stay while "some of the routes belong to a session that has ended or is restarting".
Cause: `has_witness` (outside/losses.rs) takes whoever once had a route for a witness as long as it has any route at all,
though it has none left in that area. `drop_withdrawn` then hides the restarting source from `compute`.

For the Restart Time and 25 s more, its routes must not even lose to a backup. Those without one must stay throughout.

CONTROL=1: the border router has never exported the area.
"""

from connectors import *

TEXT = config(
    clients='families = ["ipv4", "bgp-ls"]\ngraceful_restart = true\nlong_lived_stale_time = 3600',
    rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n',
)
KEYS, BORDER, AREA = many(100), 3, (21, 22, 23)
BACKED_UP, BACKUP = KEYS[0], "198.19.0.23"
LONG_LIVED = struct.pack("!BBHBB", 71, 7, *LINK_STATE, 0x80) + (3600).to_bytes(3, "big")


def area(producer):
    """Returns the NLRI."""
    in_backbone, fields = producer.name, []
    producer.name = lambda node: in_backbone(node).replace(tlv(514, bytes(4)), tlv(514, bytes([0, 0, 0, 1])))
    for it in (BORDER, *AREA):
        producer.router(it)
        fields += [producer.nlri(1, it), producer.prefix(it, f"{loopback(it)}/32")]
    for it in AREA:
        producer.link(BORDER, it)
        fields += [producer.half(BORDER, it), producer.half(it, BORDER)]
    return fields


def check(lab):
    border, inner = Producer("198.19.8.2", OSPF), Producer("198.19.8.21", OSPF, restart=2, more=LONG_LIVED)
    border.router(1)
    for it in range(2, 13):
        border.router(it), border.link(1, it)
    fields = [] if CONTROL else area(border)
    area(inner), border.end(), inner.end()
    announce(connect("198.19.0.22"), KEYS, loopback(22))
    announce(connect(BACKUP), [BACKED_UP], BACKUP, 50)
    client = connect("198.19.1.1")
    assert until(lambda: igp(lab)["routers"] == 15 and len(client.table) == 100, 30)
    time.sleep(3)
    if fields:
        border.withdraw(*fields)
    time.sleep(5)
    assert igp(lab)["routers"] == 15 and len(client.table) == 100
    inner.peer.hang_up(True)
    say("the inner producer restarts")
    if until(lambda: next_hop(client, BACKED_UP) != loopback(22), 25):
        return ["the living PE lost to its backup within 25 s"]
    until(lambda: not client.table, 15)
    say(said(cli(lab, "show", "igp", loopback(22))))
    assert not client.ended
    return [f"while the producer restarts, the client has {len(client.table)} of a living PE's 100 routes"] * (len(client.table) < 100)


run(check, TEXT)
