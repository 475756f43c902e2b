#!/usr/bin/env python3
"""Twelve peers with a Restart Time of 10 s close their connections, as a dying process does, 20 ms apart, while the node that holds the door loses power
(FAULT). Another peer's route changes 50 times a second. None comes back. Their routes must go "when the peer's Restart Time is over", and a takeover
may add about a second; three are allowed here. CONTROL=1 closes them 2 s after the fault."""

from operating import *

PEERS, RESTART_S = 12, int(ENV("RESTART_S", 10))


def check(lab):
    assert settle(lab)
    gone, closed = {}, {}
    client = Speaker("198.19.0.1", (V4,), seen=lambda _, key, __, found: found or gone.setdefault(key, time.monotonic()))
    source = Speaker("198.18.1.1", (V4,))
    background(lambda: [time.sleep(0.02) or source.send(source.announcement(many(1), tag(n))) for n in range(100_000)])
    peers = {route(V4, f"200.{n}.0.0/16"): Speaker(f"198.19.1.{n + 1}", (V4,), restart=RESTART_S) for n in range(PEERS)}
    for key, it in peers.items():
        it.send(it.announcement([key]))
        it.end_of_rib(V4)
    assert wait_for(lambda: all(key in client.table for key in peers), 5)
    time.sleep(1)
    background(lab.fault, ENV("FAULT", "kill"), "door")
    time.sleep(2 * CONTROL)
    for key, it in peers.items():
        time.sleep(0.02)
        it.hang_up()
        closed[key] = time.monotonic()
    assert wait_for(lambda: all(key in gone for key in peers), 3 * RESTART_S + 10) and not client.ended
    waits = [round(gone[key] - closed[key], 1) for key in peers]
    say("seconds from each close until the route went:", waits)
    late = [it for it in waits if it > RESTART_S + 3]
    return [f"{len(late)} of {PEERS} peers' routes stayed for up to {max(waits)} s, with a Restart Time of {RESTART_S} s"] * bool(late)


run_lab(check, config("graceful_restart = true"), seconds=3 * RESTART_S + 60)
