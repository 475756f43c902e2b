#!/usr/bin/env python3
"""A change is applied through a follower with `--confirm-within 3s`, and never confirmed. The leader's main thread, which serves its API, then hangs,
while its other threads run on. "The change is rolled back unless `config confirm` follows" (docs/configuration.md), so 30 s later it must be gone.

CONTROL=1 pauses the leader's whole process instead."""

from asking import *


def check(lab):
    leader = number(fetch(lab, 0, "/v1/cluster")["leader"])
    asked, pid = (leader + 1) % 3, int(lab.pids()[leader])
    tried = edited(lab, lambda it: it.replace("[router]", '[router]\ndisabled_peers = ["198.19.0.1"]'))
    assert not cli(lab, asked, "config", "apply", tried, "--confirm-within", "3s").returncode
    lab.fault("pause", leader) if CONTROL else freeze(pid)
    is_undone = until(lambda: "disabled_peers" not in (fetch(lab, asked, "/v1/config") or {"text": "disabled_peers"})["text"], 30)
    say(said(cli(lab, asked, "show", "cluster")))
    return [] if is_undone else ["30 s later the trial of 3 s is still in force, as only the leader rolls back"]


run_lab(check, config())
