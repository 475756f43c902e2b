#!/usr/bin/env python3
"""Sessions move to a cluster whose ROAs are older than the serving cluster's, and routes that were invalid then go out.

The shadow fetches its ROAs, and then loses the cache, which the serving cluster still reaches. The cache gets a ROA for 40.0.0.0/8, and a
hijack is rejected from then on. `upgrade run` succeeds with no warning, as no invalid route is held just then. The next hijack is reflected.
With HOW=back it is the released cluster that loses the cache, and the operator goes back.

Promises: U7, K1. It is what is left of bugs 990 and 991.
CONTROL=1: both clusters keep the cache."""

import contextlib
import os
import socket
import struct
import time

from common import background, wait_for
from speakers import V4, route, say
from two_clusters import Pair, connect
from wiring import CONTROL, LIBC, main

REST = """[rpki]
caches = ["10.1.0.10:3323"]
[policy.validated]
default = "accept"
term = [{ match.rpki = ["invalid"], then.action = "reject" }]
"""
GOES_BACK = os.environ.get("HOW") == "back"
blocks, barred, clients = [41], [], {}


def answer(client, address):
    """Each of the /8 `blocks` belongs to AS 1. Their number is the serial."""
    with contextlib.suppress(OSError):
        while query := client.recv(12):
            version, known = query[0], int.from_bytes(query[8:], "big")
            clients[client] = address, version
            roas = b"".join(struct.pack("!BBHIBBBx4sI", version, 4, 0, 20, 1, 8, 24, bytes([it]), 1) for it in blocks[known:])
            client.sendall(struct.pack("!BBHI", version, 3, 1, 8) + roas + struct.pack("!BBHI4I", version, 7, 1, 24, len(blocks), 30, 30, 7200))


def cache():
    with open("/run/netns/n0") as there:
        LIBC.setns(there.fileno(), 0)
    server = socket.create_server(("10.1.0.10", 3323))
    while True:
        client, (address, _) = server.accept()
        client.close() if address.startswith(tuple(barred)) else background(answer, client, address)


def check(net):
    pair = Pair(net, "apart", 'import = "validated"', REST)
    background(cache)
    pair.start()
    source, client = connect(net, "198.19.0.1", [V4]), connect(net, "198.19.1.1", [V4])
    hijack = route(V4, "40.1.0.0/16")

    def gets_through():
        source.send(source.announcement([hijack], length=1))
        has_come = wait_for(lambda: hijack in client.table, 3)
        source.send(source.withdrawal([hijack]))
        assert wait_for(lambda: hijack not in client.table, 5)
        return has_come

    source.send(source.announcement([route(V4, "20.0.0.0/8")]))
    assert wait_for(lambda: client.table and len(clients) >= 2, 20) and gets_through()
    assert not (GOES_BACK and pair.hand_over())
    time.sleep(2)
    barred.extend(["10.1.0.1" if GOES_BACK else "10.1.0.2"] * (not CONTROL))
    blocks.append(40)
    for it, (address, version) in list(clients.items()):
        with contextlib.suppress(OSError):
            it.shutdown(socket.SHUT_RDWR) if address.startswith(tuple(barred)) else it.send(struct.pack("!BBHII", version, 0, 1, 12, 2))
    assert wait_for(lambda: not gets_through(), 20)
    say(pair.new.do("show", "rpki")[1])
    is_refused = pair.hand_over()
    assert not (CONTROL and is_refused)
    return ["an RPKI-invalid route that was rejected before the hand-over is reflected after it"] * gets_through()


main(check)
