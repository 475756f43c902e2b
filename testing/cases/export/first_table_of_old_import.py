#!/usr/bin/env python3
"""One `config apply --no-wait` has import refuse 100,000 routes (ROUTES), and let as many others in. Three clients connect as soon as it has returned. No node fails.

Their first tables must wait for the new rules: no refused route is sent, and End-of-RIB follows all the others.
CONTROL=1 has the command wait until the change is through."""

from operating import *

os.environ["STRATUS_NO_WAIT"] = "0"
ROUTES = int(ENV("ROUTES", 100_000))
REFUSED, LET_IN = ([(V4, bytes([24]) + (first + 5 * n).to_bytes(3, "big")) for n in range(ROUTES)] for first in (0x100000, 0x100001))
POLICY = '[policy.in]\ndefault = "accept"\n[[policy.in.term]]\nmatch = { community = ["64999:2"] }\nthen = { action = "reject" }\n'


class Client(Speaker):
    at_end = None

    def _take(self, body):
        super()._take(body)
        if len(body) == 4:
            self.at_end = set(self.table)


def check(lab):
    feed, first = Speaker("198.19.0.1", [V4], hold=60), Client("198.19.0.2", [V4], hold=60)
    for keys, number in ((LET_IN, 2), (REFUSED, 1)):
        community = attribute(0xC0, 8, struct.pack("!HH", 64999, number))
        feed.send(b"".join(feed.announcement(keys[n : n + 500], community) for n in range(0, ROUTES, 500)))
    assert wait_for(lambda: len(first.table) == ROUTES, 60), "no table"
    apply(lab, edited(lab, lambda text: text.replace("64999:2", "64999:1")), *["--no-wait"] * (not CONTROL))
    clients = [Client(f"198.19.1.{1 + n}", [V4], hold=60) for n in range(3)]
    if not wait_for(lambda: all(it.at_end is not None for it in clients), 40):
        return ["a client has no End-of-RIB"]
    counts = [(it.address, len(set(LET_IN) - it.at_end), len(it.at_end.intersection(REFUSED))) for it in clients]
    return [f"at its End-of-RIB {address} lacks {lacking} routes, and holds {refused} that import refuses" for address, lacking, refused in counts if lacking or refused]


run_lab(check, both_versions('import = "in"', rest=POLICY, hold=60), seconds=150)
