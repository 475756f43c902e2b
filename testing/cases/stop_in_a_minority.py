#!/usr/bin/env python3
"""Some nodes are cut off from the majority, but still reach the peers, and `cluster stop --force` is run on one of them.
They must stop. The majority has heard no order, so "the majority goes on" (P5), with every session.

NODES=5 cuts off two of five. AFTER is the time between the cut and the command.
"""

from speakers import *

NODES, HOLD = int(os.environ.get("NODES", 3)), int(os.environ.get("HOLD", 90))


def check(lab):
    assert settle(lab)
    peers = [Speaker(f"198.19.1.{i + 1}", hold=HOLD) for i in range(24)]
    peers[0].send(peers[0].announcement([route(V4, f"16.0.{n}.0/24") for n in range(200)]))
    time.sleep(2)
    lab.fault("partition", *range(NODES // 2))
    time.sleep(float(os.environ.get("AFTER", 2)))
    done = lab.on(0, STRATUS, "cluster", "stop", "--force")
    say(done.returncode, done.stdout, done.stderr)
    time.sleep(4)
    lost, running = [it.ended for it in peers if it.ended], list(lab.pids())
    found = [f"{len(lost)} of {len(peers)} sessions that the majority served have ended: {set(lost)}"] * bool(lost)
    return found + [f"these nodes run: {running}"] * (running != list(range(NODES // 2, NODES)))


run_lab(check, both_versions(hold=HOLD), nodes=NODES)
