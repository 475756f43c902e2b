#!/usr/bin/env python3
"""Peers of one node end their sessions one after the other, each with a numbered Cease, and that node is then killed. docs/commands.md says
that "a node that dies takes only its last quarter of a second with it". This looks, in up to ROUNDS deaths, for ends that the dead node had logged over
0.25 s before, and that the survivors' `events` lack for good. CONTROL=1 waits a second before the kill."""

import signal

from asking import *

ROUNDS = int(os.environ.get("ROUNDS", 6 if CONTROL else 40))


def check(lab):
    complaints = []
    for turn in range(ROUNDS):
        whole(lab)
        victim = turn % 3
        mine = [it for it in (f"198.19.{turn + 1}.{i}" for i in range(1, 160)) if owner(lab, it) == victim][:40]
        peers = [Speaker(it) for it in mine]
        pid = int(lab.pids()[victim])
        time.sleep(0.5 + random.random() * 0.2)
        for it in peers:
            it.send(message(3, bytes([6, 2, 3]) + b"bye"))
            time.sleep(0.015)
        time.sleep(CONTROL)
        died = time.time()
        os.kill(pid, signal.SIGKILL)
        time.sleep(1.5)
        other = (victim + 1) % 3
        told = {it.get("peer") for it in lines(lab, other, "/v1/events") if "session ended" in it["text"]}
        # The peer's connection is closed only once the end has committed, which is when the node notes the event.
        lost = [(died - time.time() + time.monotonic() - it.ended_at, it.address) for it in peers if it.ended and it.address not in told]
        age, address = max(lost, default=(0, None))
        say(f"n{victim} died: {len(lost)} of {len(peers)} ends are in no event, the oldest from {age:.3f} s before")
        if age > 0.27:
            shown = fetch(lab, other, f"/v1/peers/{address}")
            complaints.append(f"the end of {address}, {age:.2f} s before n{victim} died, is in no event; it is {shown['state']}, with last error {shown['last_error']}")
            break
        lab.fault("restart", victim)
    return complaints


run_lab(check, both_versions())
