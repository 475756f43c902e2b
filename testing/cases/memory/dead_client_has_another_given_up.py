#!/usr/bin/env python3
"""A client with a hold time of 240 s dies in mid-table, and a feed then withdraws that table of 500,000 prefixes. Another client
then stops reading for a while, and misses the withdrawal of 160,000 others. Later a second feed loads, so that not both can be remembered.

The dead client needs most, so it is the one to give up. The other must keep its session, and catch up
(P6: "However far behind a client is, no other peer is closed for that").
CONTROL=1: the first client stops reading too, but its TCP still answers."""

from shares import *

HOLD = 240


def deafen(peer):
    """Gives its socket a filter that drops every packet."""
    drop = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    peer.socket.setsockopt(socket.SOL_SOCKET, 26, struct.pack("HL", 1, ctypes.addressof(drop)))


def check(lab):
    old, new, clients = Speaker("198.18.1.1", [V4], hold=HOLD), Speaker("198.18.1.2", [V4], hold=HOLD), []
    for n, count in enumerate([500_000, 160_000]):
        old.send(table(old, n * 1_000_000, count, together=500))
        say("a table:", rest(lab))
        clients.append(client := Speaker(f"198.19.0.{n + 1}", [V4], hold=HOLD, buffer=4096))
        client._take, client.reads = lambda body: None, False
        if n == 0 and not CONTROL:
            client.speaks = False
            deafen(client)
        time.sleep(1)
        old.send(withdrawals(old, n * 1_000_000, count))
        say("withdrawn:", rest(lab))
    time.sleep(42)
    say("later:", rest(lab))
    for first in range(3_000_000, 3_300_000, 30_000):
        new.send(table(new, first, 30_000))
        time.sleep(0.7)
    time.sleep(2)
    say("the new table:", rest(lab))
    clients[1].reads = True
    time.sleep(5)
    print(*lab.log("session ended|held down|for want of memory"), sep="\n")
    return [f"{it.address} lost its session: {it.ended}" for it in (old, new, clients[1]) if it.ended]


run_lab(check, config(rest=named(1, 2) + SMALL).replace("hold_time = 9\n", f"hold_time = {HOLD}\n"), seconds=150)
