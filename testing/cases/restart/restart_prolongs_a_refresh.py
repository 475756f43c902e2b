#!/usr/bin/env python3
"""A client with a Restart Time of 120 s sends a BoRR and one of its two routes again, and never the EoRR. After 340 s it restarts
gracefully, comes back a second later, and again sends only that route, with no End-of-RIB yet. The other route must go 360 s after the BoRR.
It takes six and a half minutes. CONTROL=1 leaves out the restart."""

from operating import *


def check(lab):
    connect = lambda **more: Speaker("198.19.0.1", (V4,), restart=120, refresh=True, **more)
    source, listener, (kept, dead) = connect(), Speaker("198.19.0.2"), many(2)
    source.send(source.announcement([kept, dead]))
    source.end_of_rib(V4)
    assert wait_for(lambda: dead in listener.table, 5)
    source.refresh(V4, 1)
    began = time.monotonic()
    source.send(source.announcement([kept]))
    time.sleep(340)
    if not CONTROL:
        source.hang_up()
        time.sleep(1)
        source = connect(restarted=True)
        source.send(source.announcement([kept]))
    has_gone = wait_for(lambda: dead not in listener.table, 45)
    assert kept in listener.table and not source.ended and not listener.ended
    print(f"{'gone' if has_gone else 'still there'} after {time.monotonic() - began:.1f} s")
    return ["a route that was not sent again after a BoRR outlived its 360 s"] * (not has_gone)


run_lab(check, config("graceful_restart = true\n"), seconds=450)
