#!/usr/bin/env python3
"""`events --follow` has begun. Then the main thread of another node hangs, so it serves on, and answers no other node's API. One of its peers ends its
session. Within 15 s the follower must show that end, or say once that this node's events may be missing. When the node goes on, it must show the end.
CONTROL=1 stops no thread, and no event may then be called missing."""

from asking import *


def check(lab):
    whole(lab)
    victim = (number(fetch(lab, 0, "/v1/cluster")["leader"]) + 1) % 3
    peer = Speaker(next(it for it in (f"198.19.1.{n}" for n in range(1, 99)) if owner(lab, it) == victim))
    path = f"{lab.files}/followed"
    follower = subprocess.Popen([STRATUS, "--socket", f"{lab.files}/n{(victim + 1) % 3}.sock", "events", "--follow"], stdout=open(path, "w"))
    assert wait_for(lambda: os.path.getsize(path), 10)
    time.sleep(1)
    go_on = (lambda: None) if CONTROL else freeze(int(lab.pids()[victim]))
    peer.send(message(3, bytes([6, 2, 3]) + b"bye"))
    time.sleep(15)
    text = open(path).read()
    go_on()
    has_come = until(lambda: "bye" in open(path).read(), 10)
    follower.kill()
    print(open(path).read())
    warnings = re.findall(r"events of (\S+) may be missing", text)
    expected = [] if "bye" in text else [f"n{victim}"]
    complaints = [f"after 15 s the follower has been warned of {warnings}, and not of {expected}"] * (warnings != expected)
    return complaints + ["the end is never shown"] * (not has_come)


run_lab(check, both_versions())
