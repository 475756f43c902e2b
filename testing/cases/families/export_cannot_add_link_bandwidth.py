#!/usr/bin/env python3
"""Bug 1852. An export term adds a non-transitive extended community for an eBGP peer: a link bandwidth, for weighted multipath.

RFC 4360 section 6 is about communities that a route brings along.
One that our own term adds must be sent, as a MED is.
One that came with the route must still be removed. CONTROL=1 adds the transitive form."""

from speakers import *

ADDED, BROUGHT = ("00" if os.environ.get("CONTROL") == "1" else "40") + "04fde84cee6b28", "4004fde84b3ebc20"
KEY = route(V4, "192.0.2.0/24")
TEXT = config(outside='export = "weigh"', rest=f'[policy.weigh]\ndefault = "accept"\n[[policy.weigh.term]]\nthen.add_community = ["0x{ADDED}"]\n')


def check(lab):
    source, outside = Speaker("198.19.0.1"), Speaker("198.18.1.1")
    source.send(source.announcement([KEY], attribute(0xC0, 16, bytes.fromhex(BROUGHT))))
    assert wait_for(lambda: KEY in outside.table, 5)
    held = outside.table[KEY][0].get(16, b"").hex()
    return [f"the term adds 0x{ADDED}, and the peer holds {held or 'no extended community'}"] * (held != ADDED)


run_lab(check, TEXT, seconds=60)
