#!/usr/bin/env python3
"""A client with ADD-PATH has 600 paths to one prefix. It ends them all by a restart without the Forwarding State bit (MODE=refresh: by an
empty refresh), and at once sends 600 under new ids. It never has more than 600, so the limit of 1,024 must not close it.
CONTROL=1 waits for a second in between."""

from operating import *


def check(lab):
    connect = lambda **more: Speaker("198.19.0.1", (V4,), add_path=2, restart=60, refresh=True, **more)
    source, listener = connect(), Speaker("198.19.0.2")
    paths = lambda first: b"".join(source.announcement(many(1), path_id=first + n) for n in range(600))
    source.send(paths(1) + update())
    assert wait_for(lambda: listener.table, 5)
    time.sleep(1)
    markers = b"".join(message(5, bytes([0, 1, subtype, 1])) for subtype in (1, 2))
    if ENV("MODE") != "refresh":
        source.hang_up()
        time.sleep(1)
        source, markers = connect(restarted=True, forwarding=False), b""
    if CONTROL:
        source.send(markers)
        time.sleep(1)
    source.send(markers * (not CONTROL) + paths(1001))
    time.sleep(3)
    print(*lab.log("session ended|held down"), sep="\n")
    return [f"a peer that never had over 600 paths was closed: {source.ended}"] * bool(source.ended)


run_lab(check, config("graceful_restart = true\nadd_path.receive = true\n"), seconds=60)
