#!/usr/bin/env python3
"""Three peers each send a message at the wrong time: a KEEPALIVE in OpenSent, an UPDATE in OpenConfirm and an OPEN in Established.
By RFC 6608 section 4, each must get NOTIFICATION 5/1, 5/2 or 5/3 with one byte of data: the type of that message.
CONTROL=1 sends a message of the unknown type 9 instead, whose NOTIFICATION 1/3 must name its type in the same way."""

from operating import *


def check(lab):
    complaints = []
    for state, kind in (1, 4), (2, 2), (3, 1):
        address = f"198.19.0.{state}"
        hello = message(1, struct.pack("!BHH4sB", 4, OUR_AS, 9, socket.inet_aton(address), 0))
        wrong = message(9) if CONTROL else {4: message(4), 2: update(), 1: hello}[kind]
        sock = socket.create_connection((SERVICE, 179), 5, (address, 0))
        for it in [hello, message(4)][: state - 1] + [wrong]:
            sock.sendall(it)
            time.sleep(0.3)
        data, got = b"", None
        while more := sock.recv(65536):
            data += more
        while data:
            size = int.from_bytes(data[16:18], "big")
            got, data = list(data[19:size]) if data[18] == 3 else got, data[size:]
        wanted = [1, 3, 9] if CONTROL else [5, state, kind]
        complaints += [f"the NOTIFICATION holds {got}, not {wanted}"] * (got != wanted)
    return complaints


run_lab(check, config(), seconds=60)
