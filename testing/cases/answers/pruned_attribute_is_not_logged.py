#!/usr/bin/env python3
"""One client sends a Tunnel Encapsulation attribute with a sound tunnel and one without an egress endpoint. Another sends a Prefix-SID with a
repeated TLV. The bad parts are taken out, and each fault must be logged with the peer's address.
CONTROL=1 sends only the bad tunnel, and a Prefix-SID whose TLV is too short: faults that cost the whole attribute."""

from operating import *

ENDPOINT = bytes([6, 10, 0, 0, 0, 0, 0, 1, 10, 0, 0, 1])
SOUND, BAD = (struct.pack("!HH", 2, len(it)) + it for it in (ENDPOINT, bytes([1, 4, 0, 0, 0, 7])))
INDEX = bytes([1, 0, 7]) + bytes(7)
CASES = [(23, BAD, None), (40, bytes([1, 0, 1, 0]), None)] if CONTROL else [(23, SOUND + BAD, SOUND), (40, INDEX * 2, INDEX)]


def check(lab):
    client, complaints = Speaker("198.19.0.9"), []
    for n, (code, value, left) in enumerate(CASES):
        source, key = Speaker(f"198.19.0.{n + 1}"), route(V4, f"16.0.{n}.0/24")
        source.send(source.announcement([key], attribute(0xC0, code, value)))
        time.sleep(2)
        assert client.table.get(key, {0: {}})[0].get(code) == left and (CONTROL or key in client.table)
        lines = [it for it in lab.log(re.escape(source.address)) if "session established" not in it]
        print(*lines, sep="\n")
        complaints += [f"a part of attribute {code} was taken out, and no node logged it"] * (not lines)
    return complaints


run_lab(check, config(), seconds=60)
