#!/usr/bin/env python3
"""A withdrawal that repeats a stack of two labels takes an unrelated labelled route away too.

A PE with the Multiple Labels capability announces 10.0.0.0/8 with the labels 100 and 16001, and the host 3.232.17.10/32 with label 77.
It withdraws the first with the NLRI that it announced. Clients lose both. Release 0.2.0 withdraws only the first.

Promises: B2, B3.

CONTROL=1 withdraws with the label field 0x800000.
"""

from families import *

STACKED, HOST = labelled("10.0.0.0/8", stack(100, 16001)), labelled("3.232.17.10/32", stack(77))


def check(lab):
    assert settle(lab)
    pe, client = Router("198.19.0.1", [LU4], labels=6), Router("198.19.0.2", [LU4], labels=6)
    pe.announce(LU4, STACKED + HOST)
    assert wait_for(lambda: len(client.rib) == 2, 10)
    pe.withdraw(LU4, labelled("10.0.0.0/8") if CONTROL else STACKED)
    assert wait_for(lambda: len(client.rib) < 2, 10)
    time.sleep(2)
    return ["one withdrawal took two routes away"] * (not client.rib)


run_lab(check, config(offer(LU4)), seconds=60)
