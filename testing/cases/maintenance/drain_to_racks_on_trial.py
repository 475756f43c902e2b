#!/usr/bin/env python3
"""Under `routed`, the ports of two racks of three drop what the peers' range sends, as a wrong ACL would. Probes pass, the two are put on trial again
and again, and all sessions go on. An unforced `node drain` of the third must then be refused, or end no session (P7). CONTROL=1 drains nothing."""

from operating import *


def check(lab):
    assert settle(lab)
    peers = [Speaker(f"198.19.0.{n}") for n in range(1, 25)]
    time.sleep(3)
    for node in 1, 2:
        lab.fault("lose", 100, node, "port=peers", "way=in", "peer=198.19.0.0/24")
        time.sleep(HOLD_S + 3)
    print(said(cli(lab, "show", "cluster")))
    assert not any(it.ended for it in peers), "a session ended before the command"
    if not CONTROL:
        print(said(cli(lab, "node", "drain", "n0", node=1)))
    time.sleep(2 * HOLD_S)
    lost = [it.ended for it in peers if it.ended]
    return [f"{len(lost)} of {len(peers)} sessions ended: {set(lost)}"] * bool(lost)


run_lab(check, both_versions(), flags=["--racks", 3], seconds=120)
