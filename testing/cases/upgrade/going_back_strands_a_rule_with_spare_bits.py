#!/usr/bin/env python3
"""Bug 1951. A peer sets the AND bit on the first operator of a flowspec rule, which this release clears. STRATUS_SECOND_BIN, the last release, does not.

Were the session handed back, the peer's own withdrawal would miss the rule for ever. So that must be refused, also after each node's
death, and the log must name the peer. Once the peer is disabled, the hand-over must succeed.
"""

import families
from disks import *
from families import FLOW4, offer
from upgrade import begin_with, pair_of

PE, RULE = "198.19.0.1", bytes([8, 1, 23, 10, 1, 0, 3, 0xC1, 6])
begin_with(os.path.abspath(os.environ.get("STRATUS_SECOND_BIN") or sys.exit(2)))
speakers.Speaker = families.Router


def check(net):
    pair = pair_of(net, clients=offer(FLOW4), deferral_time=1)
    pair.start()
    pe, client = net.peer(PE, [FLOW4]), net.peer("198.19.0.2", [FLOW4])
    assert not pair.hand_over()
    pe.announce(FLOW4, RULE)
    assert wait_for(lambda: client.rib, 10)
    for node in pair.old.all:
        pair.old.kill(node)
        time.sleep(1.5)
        pair.old.start(node)
        pair.old.settle()
    refusal = pair.hand_over()
    if not refusal:
        pe.withdraw(FLOW4, RULE)
        return ["the client keeps the withdrawn rule"] * (not wait_for(lambda: not client.rib, 5))
    claims = {
        "the refusal does not name its cause": "flowspec-terms" in refusal[0],
        "the log does not name the peer": net.log(f"flowspec-terms.*{PE}"),
        "the rule or a session was lost": client.rib and not pe.ended,
        "without the peer the hand-over fails too": not pair.old.do("peer", "disable", PE)[0] and not pair.hand_over(),
        "the client keeps the rule, or lost its session": not (client.rib or client.ended),
    }
    return [failure for failure, holds in claims.items() if not holds]


wiring.main(check)
