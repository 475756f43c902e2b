#!/usr/bin/env python3
"""Under `link`, the ports of two nodes of three drop what the peers send, as a wrong ACL would. Probes pass, and ingress fails over
to the third. Over a minute later, an unforced `node drain` of that node must be refused, or end no session (P7).

CONTROL=1 drains nothing."""

from operating import *


def check(lab):
    assert settle(lab)
    peers = [Speaker(f"198.19.0.{n}") for n in range(1, 25)]
    ingress = lambda: next(it["name"] for it in cluster(lab)["nodes"] if it["doors"])
    for _ in range(2):
        time.sleep(HOLD_S + 3)
        lab.fault("lose", 100, number(ingress()), "port=peers", "way=in", "peer=198.19.0.0/24")
    time.sleep(75)
    assert not any(it.ended for it in peers), "a session ended before the command"
    if not CONTROL:
        print(said(cli(lab, "node", "drain", ingress())))
    time.sleep(2 * HOLD_S)
    lost = [it.ended for it in peers if it.ended]
    return [f"{len(lost)} of {len(peers)} sessions ended: {set(lost)}"] * bool(lost)


run_lab(check, config().replace(', "2001:db8::1"', ""), seconds=200)
