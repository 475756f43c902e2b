#!/usr/bin/env python3
"""A peer restarts gracefully, and never sends End-of-RIB. It does not announce one of its routes again, and changes others in a burst of 20,000 UPDATEs (BURST) each
half second. The stale route must go "after 360 s"; 30 s more are allowed. It takes seven minutes. CONTROL=1 sends no bursts."""

from operating import *

KEY, BURST = route(V4, "200.0.0.0/16"), int(ENV("BURST", 20_000))


def check(lab):
    assert settle(lab)
    client, feed = Speaker("198.19.0.1", (V4,)), Speaker("198.18.1.1", (V4,), restart=120)
    feed.send(feed.announcement([KEY]))
    feed.end_of_rib(V4)
    assert wait_for(lambda: KEY in client.table, 5)
    feed.hang_up(True)
    time.sleep(0.5)
    feed, start, keys = Speaker("198.18.1.1", (V4,), restart=120, restarted=True), time.monotonic(), many(20)
    burst = b"".join(feed.announcement([keys[n % 20]], tag(n)) for n in range(BURST))
    while KEY in client.table and time.monotonic() < start + int(ENV("WAIT", 390)):
        assert feed.send(b"" if CONTROL else burst)
        time.sleep(0.5 - time.monotonic() % 0.5)
    say(f"after {time.monotonic() - start:.0f} s the stale route has", "not gone" if KEY in client.table else "gone")
    assert not client.ended
    return ["a stale route outlasts its 360 s"] * (KEY in client.table)


run_lab(check, config(outside="graceful_restart = true"), seconds=int(ENV("WAIT", 390)) + 60)
