#!/usr/bin/env python3
"""The main thread of a node hangs (as in bug 320), so it serves on, and answers no other node's API. One of its peers ends its session. Five seconds later
another node is asked for `events`, which must have that end, be refused, or end by naming that node, and no other. CONTROL=1 stops no thread,
and it must then have that end and no warning."""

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
    named = re.findall(r"events of (\S+) may be missing", done.stdout)
    if done.returncode or "bye" in done.stdout:
        return ["`events` fails or warns, although every node answers"] * bool(CONTROL and (done.returncode or named))
    says_so = not CONTROL and named == [f"n{victim}"] and "may be missing" in done.stdout.splitlines()[-1]
    return ["`events` succeeds, and lacks an end of 5 s ago without a last line that names its node"] * (not says_so)


run_lab(check, both_versions())
