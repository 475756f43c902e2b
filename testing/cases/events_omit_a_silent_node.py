#!/usr/bin/env python3
"""The main thread of a node hangs (as in bug 320), so it serves on, and answers no other node's API. One of its peers ends its session. Five seconds later
another node is asked for `events`, which must have that end, be refused, or say what it lacks. CONTROL=1 stops no thread."""

from asking import *


def check(lab):
    whole(lab)
    victim = (number(fetch(lab, 0, "/v1/cluster")["leader"]) + 1) % 3
    asked = (victim + 1) % 3
    peer = Speaker(next(it for it in (f"198.19.1.{n}" for n in range(1, 99)) if owner(lab, it) == victim))
    time.sleep(1)
    go_on = (lambda: None) if CONTROL else freeze(int(lab.pids()[victim]))
    peer.send(message(3, bytes([6, 2, 3]) + b"bye"))
    time.sleep(5)
    done = cli(lab, asked, "events")
    print(said(done), said(cli(lab, asked, "show", "cluster")), sep="\n")
    go_on()
    return ["`events` succeeds, and lacks an end of 5 s ago without a word"] * (not done.returncode and "bye" not in done.stdout and not done.stderr and f"events of n{victim} may be missing" not in done.stdout)


run_lab(check, both_versions())
