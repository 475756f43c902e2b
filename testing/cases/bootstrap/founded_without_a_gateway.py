#!/usr/bin/env python3
"""A cluster is founded from a file in which two of three nodes have no IPv6 gateway, so no change could be refused.
`show cluster` must name both, and `node drain n0` must not end the IPv6 sessions (docs/guarantees.md, P7)."""

from machines import *


def check(site):
    text = re.sub(r'name = "n[12]"', lambda it: it[0] + '\ngateways = ["198.18.0.254"]', site.text(range(3)))
    site.prepare(range(3), text)
    site.start(0, 1, 2)
    assert wait_for(lambda: site.json(0, "show", "cluster"), 20)
    time.sleep(3)
    peers = [Speaker(f"2001:db8:1::1:{i:x}") for i in range(1, 7)]
    shown = site.tell(0, "show", "cluster")[1]
    site.tell(1, "node", "drain", "n0")
    time.sleep(HOLD_S + 3)
    lost = [it.ended for it in peers if it.ended]
    return [f"{it} is not shown as faulty" for it in ("n1", "n2") if f"Faulty: {it}" not in shown] + [f"sessions ended: {lost}"] * bool(lost)


on_site(check)
