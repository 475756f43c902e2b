#!/usr/bin/env python3
"""Needs STRATUS_BIN to be a build with the feature `planted`. An upstream has the best paths to 200 prefixes (ROUTES), which make export panic, and another has backups.
Neither is sent anything, so the first tables of three clients meet the bug. Five upstreams do this in turn. No node fails.

"The prefix goes to the best of the other paths, with no gap" (docs/guarantees.md), so each End-of-RIB must follow all those prefixes.
ADD_PATH=1 gives the clients path ids."""

from operating import *

ROUTES, TRIES, ADD_PATH = int(ENV("ROUTES", 200)), int(ENV("TRIES", 5)), int(ENV("ADD_PATH", 0))
KEYS = [(V4, bytes([24]) + (0x100000 + 37 * n).to_bytes(3, "big")) for n in range(ROUTES)]
PANIC_IN_EXPORT = attribute(0x80, 4, struct.pack("!I", 4_200_000_061))


class Client(Speaker):
    at_end = None

    def _take(self, body):
        super()._take(body)
        if len(body) == 4:
            self.at_end = len(self.table)


def announce(feed, more, length):
    feed.send(b"".join(feed.announcement(KEYS[n : n + 500], more, length) for n in range(0, ROUTES, 500)))


def check(lab):
    assert settle(lab) and lab.log("planted bugs")
    announce(Speaker("198.18.1.1", [V4], hold=60), b"", 3)
    complaints = []
    for turn in range(TRIES):
        offender = Speaker(f"198.18.1.{2 + turn}", [V4], hold=60)
        announce(offender, PANIC_IN_EXPORT, 1)
        time.sleep(2 + ROUTES / 50_000)
        assert offender.address not in cli(lab, "show", "quarantine").stdout
        clients = [Client(f"198.19.{1 + turn}.{1 + n}", [V4], hold=60, add_path=ADD_PATH) for n in range(3)]
        wait_for(lambda: all(it.at_end is not None for it in clients), 30)
        assert offender.address in cli(lab, "show", "quarantine").stdout
        complaints += [f"{it.address} has {it.at_end} of {ROUTES} prefixes at its End-of-RIB" for it in clients if it.at_end != ROUTES]
        for it in (*clients, offender):
            it.hang_up()
        time.sleep(0.5)
    return complaints


run_lab(check, both_versions("add_path.send = 2" * ADD_PATH, hold=60), seconds=300)
