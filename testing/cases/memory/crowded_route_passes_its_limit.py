#!/usr/bin/env python3
"""Five ADD-PATH peers send 4,560 paths to one route. The one with most must get a Cease, as the route "has over 4,096 paths from all peers together".
CONTROL=1 sends 4,640."""

from operating import *


def check(lab):
    assert settle(lab)
    peers = [Speaker(f"198.18.1.{n + 1}", (V4,), add_path=2) for n in range(5)]
    for it, count in zip(peers, [1000] + [910 if CONTROL else 890] * 4):
        it.send(b"".join(it.announcement(many(1), path_id=n) for n in range(count)))
    return ["nobody was closed in 10 s"] * (not wait_for(lambda: peers[0].ended == "NOTIFICATION 6/8", 10))


run_lab(check, config(outside="add_path.receive = true"), seconds=60)
