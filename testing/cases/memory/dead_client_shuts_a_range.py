#!/usr/bin/env python3
"""A client with a hold time of 240 s dies in mid-table. Five feeds of one range then withdraw that table of 500,000 prefixes.
Later a feed of another entry loads routes that take about half of the share. One of the five then loses its connection, and calls again.

It must get its session back, and so be able to announce (P6: what a peer fails to read "keeps no other peer's routes from being weighed").
CONTROL=1: the client stops reading too, but its TCP still answers."""

from shares import *

HOLD, EACH = 240, 100_000


def deafen(peer):
    """Gives its socket a filter that drops every packet."""
    drop = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    peer.socket.setsockopt(socket.SOL_SOCKET, 26, struct.pack("HL", 1, ctypes.addressof(drop)))


def check(lab):
    new, *feeds = [Speaker(f"198.18.1.{n}", [V4], hold=HOLD) for n in range(1, 7)]
    for n, it in enumerate(feeds):
        it.send(table(it, n * EACH, EACH, together=500))
    say("the old table:", rest(lab))
    client = Speaker("198.19.0.1", [V4], hold=HOLD, buffer=4096)
    client._take, client.reads = lambda body: None, False
    if not CONTROL:
        client.speaks = False
        deafen(client)
    time.sleep(1)
    for n, it in enumerate(feeds):
        it.send(withdrawals(it, n * EACH, EACH))
    say("withdrawn:", rest(lab))
    time.sleep(42)
    for first in range(3_000_000, 3_300_000, 30_000):
        new.send(table(new, first, 30_000))
        time.sleep(0.5)
    time.sleep(2)
    say("the new table:", rest(lab))
    assert not any(it.ended for it in [new, *feeds])
    feeds[0].hang_up()
    time.sleep(1)

    def is_back():
        try:
            return Speaker(feeds[0].address, [V4], hold=HOLD)
        except OSError as error:
            say("it calls in vain:", error)

    back = any(is_back() for _ in range(3))
    print(*lab.log("takes no new address|for want of memory"), sep="\n")
    return [] if back else [f"{feeds[0].address} got no session in 15 s"]


run_lab(check, config(rest=named(1) + SMALL).replace("hold_time = 9\n", f"hold_time = {HOLD}\n"), seconds=150)
