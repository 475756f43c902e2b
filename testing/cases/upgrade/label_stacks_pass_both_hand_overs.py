#!/usr/bin/env python3
"""Bug 912. STRATUS_SECOND_BIN, the last release, has accepted label stacks that this one refuses as ambiguous.

They must outlast a hand-over to this release, each node's death, and the hand-over back. On either side, a withdrawal must remove its
route, with the usual label or with the stack repeated. A route that is announced again must go, with a log line.
"""

import families
from disks import *
from families import LU6, labelled, offer, stack
from upgrade import begin_with, pair_of

PREFIXES = [f"2001:db8:{n}::/48" for n in range(1, 7)]
STACKS = [labelled(it, stack(100, 200)) for it in PREFIXES]
begin_with(os.path.abspath(os.environ.get("STRATUS_SECOND_BIN") or sys.exit(2)))
speakers.Speaker = families.Router


def check(net):
    pair, found = pair_of(net, clients=offer(LU6), deferral_time=1), []
    pair.start()
    pe, client = net.peer("198.19.0.1", [LU6]), net.peer("198.19.0.2", [LU6], labels=6)

    def expect(first, when):
        if not wait_for(lambda: client.held(LU6) == STACKS[first:], 5):
            found.append(f"{when}, the client holds {[it.hex() for it in client.held(LU6)]}")

    def withdraw_two(first, when):
        pe.withdraw(LU6, labelled(PREFIXES[first]) + STACKS[first + 1])
        expect(first + 2, when)

    pe.announce(LU6, b"".join(STACKS))
    expect(0, "at first")
    assert not pair.hand_over()
    for node in pair.old.all:
        pair.old.kill(node)
        time.sleep(1.5)
        pair.old.start(node)
        pair.old.settle()
    expect(0, "after the deaths")
    withdraw_two(0, "after the first withdrawals")
    pe.announce(LU6, STACKS[2])
    expect(3, "after the announcement")
    assert not pair.hand_over()
    withdraw_two(3, "after going back")
    return found + ["the log does not name the key"] * (not net.log("ambiguous_labels")) + wiring.ended([pe, client], 0)


wiring.main(check)
