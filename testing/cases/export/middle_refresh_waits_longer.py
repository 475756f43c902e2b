#!/usr/bin/env python3
"""A peer sends a BoRR, announces a route, and sends a second BoRR at once. It never resends the route, and sends no EoRR. After 300 s it sends a
third BoRR. The route must go 360 s after the second. CONTROL=1 leaves the first BoRR out. It takes seven minutes."""

from operating import *


def check(lab):
    assert settle(lab)
    client, source, key = Speaker("198.19.0.1", (V4,), hold=90), Speaker("198.18.1.1", (V4,), hold=90, refresh=True), many(1)[0]
    if not CONTROL:
        source.refresh(V4, 1)
    source.send(source.announcement([key]))
    assert wait_for(lambda: key in client.table, 5)
    source.refresh(V4, 1)
    start = time.monotonic()
    time.sleep(300)
    source.refresh(V4, 1)
    went = wait_for(lambda: key not in client.table, 110)
    say(f"after {time.monotonic() - start:.1f} s the route has", "gone" if went else "not gone")
    assert not client.ended and not source.ended
    return ["the stale route outlives its 360 s"] * (not went)


run_lab(check, both_versions(hold=90), seconds=480)
