#!/usr/bin/env python3
"""Seven nodes. The three that hold a session are paused together. `node drain` of one that has a last copy fails, as it should: if a node "is down with the last copies
of some sessions, `drain` needs `--force`" (docs/commands.md). The three come back. The drain was not forced, so that node must take work again.

CONTROL=1 gives no command."""

from asking import *


def check(lab):
    peer = Speaker("198.19.0.1")
    whole(lab)
    time.sleep(1)
    shown = fetch(lab, 0, f"/v1/peers/{peer.address}")
    holders = [number(it) for it in [shown["owner"], *shown["standbys"]]]
    asked, pids = min(set(range(7)) - set(holders)), lab.pids()
    for it in holders:
        os.kill(int(pids[it]), 19)
    time.sleep(2)
    name = next(it["name"] for it in fetch(lab, asked, "/v1/cluster")["nodes"] if it["state"] == "down" and it["slots"] + it["standby_slots"])
    if not CONTROL:
        say(said(drain := cli(lab, asked, "node", "drain", name)))
        assert drain.returncode
    for it in holders:
        os.kill(int(pids[it]), 18)
    whole(lab, asked)
    state = next(it["state"] for it in fetch(lab, asked, "/v1/cluster")["nodes"] if it["name"] == name)
    return [f"the drain failed, yet {name} is {state}"] * (state != "up")


run_lab(check, config(), nodes=7, flags=("--threads", 1))
