#!/usr/bin/env python3
"""An ADD-PATH peer restarts gracefully, and sends its routes again under other path ids. A client is sent the new ones.
The peer then sends End-of-RIB, which ends the stale paths, and withdraws the new ones.

The client must not be sent the old paths again (P4). No node fails. HOW=refresh uses BoRR and EoRR. Control: PAUSE=1, after the marker."""

from speakers import *

HOW, PAUSE = os.environ.get("HOW", "restart"), float(os.environ.get("PAUSE", 0))
KEYS = [route(V4, f"16.{it}.0.0/24") for it in range(200)]


def check(lab):
    tag = lambda version: attribute(0xC0, 8, struct.pack("!I", version))
    call = lambda restarted: Speaker("198.18.1.1", [V4], add_path=2, refresh=True, restart=60, restarted=restarted)
    holds = lambda version: sum(it[0][8] == tag(version)[3:] for it in list(client.table.values()) if it) == len(KEYS)
    feed, client = call(False), Speaker("198.19.0.1", [V4])
    feed.send(feed.announcement(KEYS, tag(1), path_id=2) + update())
    assert wait_for(lambda: holds(1), 10)
    if HOW == "restart":
        feed.hang_up(True)
        time.sleep(0.5)
        feed = call(True)
    else:
        feed.refresh(V4, 1)
    feed.send(feed.announcement(KEYS, tag(2), path_id=1))
    assert wait_for(lambda: holds(2), 10)
    older = []
    client.seen = lambda peer, key, _, found: found and older.append(key)
    marker, withdrawal = update() if HOW == "restart" else message(5, struct.pack("!HBB", 1, 2, 1)), feed.withdrawal(KEYS, 1)
    for data in [marker, withdrawal] if PAUSE else [marker + withdrawal]:
        feed.send(data)
        time.sleep(PAUSE)
    is_empty = wait_for(lambda: not client.table, 30)
    return [f"the client was sent the older path of {len(older)} of {len(KEYS)} prefixes"] * bool(older) + ["the client keeps routes"] * (not is_empty)


run_lab(check, config(outside="graceful_restart = true\nadd_path.receive = true"))
