#!/usr/bin/env python3
"""A flood is acknowledged faster than it can be exported, so clients are late by over 30 s (P3).

A feed sends 600,000 routes. Ten clients each have a long export policy of their own, which stands for a cluster
that needs about a minute to send all clients one table. They must have it 30 s after the feed's last byte was
acknowledged.

CONTROL=1: the policies are short.
END=1: a second feed has longer paths, and the first then hangs up. That leaves no ACK to hold back.
STALLED=30: so many other clients have stopped reading in their first table.
JOINING=40: so many more such clients connect as the flood begins, to a table of 500,000 routes.
CHURN=1: every seventh UPDATE of the feed changes routes that it has just sent, so all count as churn.
"""

import fcntl
import os
import random
import socket
import termios
import time

from common import Peer, attribute, config, run, update, wait_for
from shares import keys

ROUTES, TOGETHER, CLIENTS = 600_000, 20, 10
TERMS = 20 if os.environ.get("CONTROL") == "1" else int(os.environ.get("TERMS", "400"))
STALLED, JOINING, CHURN = (int(os.environ.get(name, "0")) for name in ("STALLED", "JOINING", "CHURN"))


def groups():
    draw, text = random.Random(1), "[memory]\nbudget_mib = 4096\n"
    for n in range(CLIENTS + JOINING):
        text += f'[group.g{n}]\nrole = "client"\nexport = "p{n}"\n[policy.p{n}]\ndefault = "accept"\n'
        text += f'[[peer]]\naddress = "198.19.0.{n + 1}"\ngroup = "g{n}"\n'
        for term in range(TERMS):
            # No index can rule out an expression that has such letters of its own.
            letters = "".join(chr(ord("a") + int(it)) for it in str(term))
            match = f'as_path = "_{draw.randrange(1, 60_000)}$|^{letters}$"'
            text += f'[[policy.p{n}.term]]\nmatch = {{ {match} }}\nthen = {{ action = "reject" }}\n'
    return text


def table_of(feed, length=1):
    path = [feed.asn] * length
    return b"".join(
        update(feed.attributes(path=[*path, 100_000 + at]), b"".join(it[1] for it in keys(at, TOGETHER)))
        for at in range(0, ROUTES, TOGETHER)
    )


def churn_of(feed):
    """The same routes. Every sixth UPDATE is first sent with another path."""
    return b"".join(
        update(feed.attributes(path=[feed.asn, origin + at]), b"".join(it[1] for it in keys(at, TOGETHER)))
        for at in range(0, ROUTES, TOGETHER)
        for origin in ([900_000] * (at % (6 * TOGETHER) == 0) + [100_000])
    )


def send(feed, table):
    feed.send(table)
    assert wait_for(lambda: fcntl.ioctl(feed.socket, termios.TIOCOUTQ, bytes(4)) == bytes(4), 400), "input stands still"


def check_end(feed, clients):
    backup = Peer("198.18.1.2", ipv6=False, keep=False)
    table = table_of(backup, 2)
    send(backup, table)
    time.sleep(3)
    wanted = min(it.received for it in clients) + len(table)
    feed.socket.shutdown(socket.SHUT_RDWR)
    is_in_time = wait_for(lambda: all(it.received >= wanted for it in clients), 30)
    return ["clients lacked routes 30 s after a session's end"] * (not is_in_time)


def fill(feed, clients, routes, together, more):
    """Gives the clients an older table, which is no part of the flood."""
    updates = [
        update(feed.attributes(more, [feed.asn, 100_000 + at]), b"".join(it[1] for it in keys(at, together)))
        for at in range(ROUTES, ROUTES + routes, together)
    ]
    send(feed, b"".join(updates))
    wanted = sum(len(it) + 7 for it in updates)
    assert wait_for(lambda: all(it.received >= wanted for it in clients), 100), "the older table did not come"
    return wanted


def check(lab):
    feed = Peer("198.18.1.1", ipv6=False, keep=False)
    clients = [Peer(f"198.19.0.{n + 1}", ipv6=False, keep=False) for n in range(CLIENTS)]
    time.sleep(2)
    table, older, others = table_of(feed), 0, []
    flood = churn_of(feed) if CHURN else table
    if STALLED:
        older = fill(feed, clients, 2000, 1, attribute(0xC0, 8, b"".join(it.to_bytes(4, "big") for it in range(1, 500))))
        others = [Peer(f"198.19.1.{n + 1}", ipv6=False, keep=False, reads=False, buffer=4096) for n in range(STALLED)]
        time.sleep(5)
    elif JOINING:
        older = fill(feed, clients, 500_000, TOGETHER, b"")
        clients += [Peer(f"198.19.0.{CLIENTS + n + 1}", ipv6=False, keep=False) for n in range(JOINING)]
    began = time.monotonic()
    send(feed, flood)
    quiet = time.monotonic()
    # Each UPDATE gains a LOCAL_PREF.
    wanted = older + len(table) + 7 * ROUTES // TOGETHER
    percent = 100 * min(it.received for it in clients) // wanted
    wait_for(lambda: all(it.received >= wanted for it in clients), 150)
    late = time.monotonic() - quiet
    print(f"acknowledged after {quiet - began:.1f} s with {percent}% exported, and the rest took {late:.1f} s")
    if os.environ.get("END") == "1":
        return check_end(feed, clients)
    ended = [f"the session of {it.address} ended: {it.ended}" for it in [feed, *clients, *others] if it.ended]
    return ended + [f"clients lacked routes for {late:.0f} s after input was quiet"] * (late > 30)


run(check, config(rest=groups()), seconds=600)
