#!/usr/bin/env python3
"""A BIRD reflector has `flow4 { validate on; }` for its clients, and so does not pass on a customer's rule that
discards traffic to a prefix for which the customer has no route. `import` drops the statement and lists no line, and
Stratus sends the rule to the other clients. Release 0.2.0 listed it.

Promises: I3, I2.
CONTROL=1 has no `validate on`, and both send the rule."""

from migration import *

FLOW, RULE = (1, 133), bytes([5, 1, 24, 16, 0, 0])
TEXT = bird("ipv4 table master4 { trie on; }; flow4 table rules;", "flow4 { import all; export all; " + "validate on; " * (not CONTROL) + "};")


class Client(Speaker):
    def _change(self, family, field, found):
        if family == FLOW:
            self.table[field] = found


def is_reflected(reflector):
    def connect(address):
        return retried(lambda: Client(address, (FLOW,), connected=socket.create_connection((reflector, 179), 5, (address, 0))))

    source, client = connect(A), connect(B)
    path = attribute(0x40, 2, struct.pack("!BBI", 2, 1, 64001))
    discard = attribute(0xC0, 16, b"\x80\x06" + bytes(6))
    source.send(update(attribute(0x80, 14, struct.pack("!HBH", *FLOW, 0) + RULE) + attribute(0x40, 1, b"\0") + path + discard))
    has = bool(wait_for(lambda: client.table.get(RULE), 10))
    assert not (source.ended or client.ended)
    return has


def check(lab):
    with old_reflector(lab, TEXT):
        old, new = map(is_reflected, (OLD, SERVICE))
        assert old == CONTROL
        return ["`import` lists no line, but Stratus reflects a rule that BIRD holds back as invalid"] * (new != old)


run_imported(TEXT, check)
