#!/usr/bin/env python3
"""What an OPEN agrees on must hold on real connections, and after a node's death. HOW chooses:

zero  A peer with a Restart Time of 0 opens a second connection. It gets in at once, and its old route goes.
cap   A peer asks for 120 s and `max_restart_time` grants 4. Its node dies and it resets: its route stays, but not for long.
long  A peer that does not offer extended messages sends one, as we do (RFC 8654 section 4). Its routes pass."""

import os
import time

from speakers import V4, Speaker, config, route, run_lab, settle, wait_for

HOW, SOURCE, KEY = os.environ["HOW"], "198.19.0.1", route(V4, "192.0.2.0/24")


def announced(restart):
    source, client = Speaker(SOURCE, restart=restart), Speaker("198.19.0.2")
    source.send(source.announcement([KEY]))
    assert wait_for(lambda: KEY in client.table, 5)
    return source, client


def zero(_):
    _old, client = announced(0)
    try:
        again = Speaker(SOURCE, restart=0, restarted=True)
    except OSError as refusal:
        return [str(refusal)]
    has_gone = wait_for(lambda: KEY not in client.table, 2)
    return [f"the new connection ended: {again.ended}"] * bool(again.ended) + ["the old route stayed"] * (not has_gone)


def cap(lab):
    source, client = announced(120)
    assert settle(lab)
    lab.fault("kill", f"owner-of:{SOURCE}")
    time.sleep(2)
    source.hang_up(reset=True)
    time.sleep(2)
    if KEY not in client.table:
        return ["the route went before the time that was granted"]
    return ["the route outlived the cap"] * (not wait_for(lambda: KEY not in client.table, 6))


def long(_):
    source, client = announced(None)
    source.send(source.announcement([route(V4, f"20.{n >> 8}.{n & 255}.0/24") for n in range(15_000)]))
    has_all = wait_for(lambda: len(client.table) == 15_001, 5)
    return [f"the client holds {len(client.table)} routes, and the source: {source.ended}"] * (not has_all)


run_lab({"zero": zero, "cap": cap, "long": long}[HOW], config(clients="graceful_restart = true" + "\nmax_restart_time = 4" * (HOW == "cap")))
