#!/usr/bin/env python3
"""With `policy-options defaults route-filter walkup`, Junos goes on to shorter route filters if the longest fails (by its manual; no Junos was run).
`import` drops the line without listing it, so Stratus rejects a route that Junos accepts.

Promises: I2, I3.
Cause: the Junos reader files every line of `policy-options` as a definition, and lists none that it never reads.
CONTROL=1 has only the shorter filter."""

from migration import *

TEXT = junos("""set policy-options defaults route-filter walkup
set protocols bgp group clients import ours
set policy-options policy-statement ours term ours from route-filter 16.0.0.0/8 orlonger
set policy-options policy-statement ours term ours then accept
set policy-options policy-statement ours term rest then reject
""" + "set policy-options policy-statement ours term ours from route-filter 16.0.0.0/16 exact" * (not CONTROL))


def check(lab):
    a, b = to_new(A), to_new(B)
    a.send(announcement(a, "16.0.1.0/24") + announcement(a, "16.1.0.0/24"))
    assert wait_for(lambda: b.table, 10)
    quiet([b])
    return ["`import` lists no line, and the client lacks 16.0.1.0/24"] * ("16.0.1.0/24" not in table(b))


run_imported(TEXT, check)
