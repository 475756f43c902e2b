#!/usr/bin/env python3
"""A range with an export policy and `max_sessions = 32` is one of 41 small classes, so all its addresses lie in four slots.
1,500 of them in turn exceed `max_prefixes`. Each should be refused for 300 s, but a slot keeps only 256 hold-downs.

With CONTROL=1 the range has no `max_sessions`, and is hashed over all slots.
"""

import contextlib

from common import message
from plant import socket_on
from stress_lib import *
from wiring import CONTROL, main

PEERS = 1500
TEXT = """[policy.own]
default = "accept"
[[policy.own.term]]
then.add_community = ["7:${n}"]
[group.clients]
role = "client"
export = "own"
vars.n = 0
max_prefixes = 4
[[peer]]
address = "198.19.0.0/17"
group = "clients"
""" + "max_sessions = 32\n" * (not CONTROL)
TEXT += "".join(f'[[peer]]\naddress = "198.19.{200 + n}.0/26"\ngroup = "clients"\nvars.n = {n + 1}\n' for n in range(40))


def answer(address, then=b"", patience=10):
    """All that is read until End-of-RIB, or after `then` until the connection ends."""
    caps, data = bytes([1, 4, 0, 1, 0, 1, 2, 0]) + struct.pack("!BBI", 65, 4, 65000), b""
    opening = message(1, struct.pack("!BHH4s", 4, 65000, 90, socket.inet_aton(address)) + bytes([len(caps) + 2, 2, len(caps)]) + caps)
    with socket_on("p") as it, contextlib.suppress(OSError):
        it.settimeout(patience)
        it.bind((address, 0))
        it.connect(("198.18.0.1", 179))
        it.sendall(opening + message(4) + then)
        while (then or update() not in data) and (more := it.recv(4096)):
            data += more
    return data


def check(net):
    rig, ceased, admitted, began = Rig(net, TEXT), [], [], time.monotonic()

    def leak(first):
        for n in range(first, PEERS, 8):
            if b"\3\6\1" in answer(client_address(n), table(8)):
                ceased.append(client_address(n))

    def call_again(address):
        if update() in answer(address, patience=2):
            admitted.append(address)

    for it in [background(leak, n) for n in range(8)]:
        it.join()
    assert len(ceased) > PEERS - 50, len(ceased)
    time.sleep(2)
    for it in [background(call_again, it) for it in ceased[:20]]:
        it.join()
    say(f"{len(ceased)} peers got a Cease for their prefixes")
    return [f"{len(admitted)} of the first 20 had a session again within {time.monotonic() - began:.0f} s"] * bool(admitted) + rig.harm()


main(check, 100)
