#!/usr/bin/env python3
"""Some nodes are cut off from the majority, but still reach the peers, and `cluster stop --force` is run on one of them.
They must stop. The majority has heard no order, so "the majority goes on" (P5), with every session.

NODES=5 cuts off two of five. AFTER is the time between the cut and the command. With LEADER the leader is the one
to be cut off, and is slow to notice. With STALLED the clients have stopped reading. With HEAL the cut ends while the
command waits, and then all nodes must stop and all sessions end.
"""

from speakers import *

NODES, HOLD = int(os.environ.get("NODES", 3)), int(os.environ.get("HOLD", 90))
LEADER, STALLED, HEAL = (it in os.environ for it in ("LEADER", "STALLED", "HEAL"))


def check(lab):
    if LEADER:
        with open(f"{lab.files}/next.toml", "w") as file:
            file.write(lab.ask("config", "show")["text"].replace("[cluster]\n", "[cluster]\ndead_after_ms = 800\n"))
        assert lab.on(0, STRATUS, "config", "apply", file.name).returncode == 0
    assert settle(lab)
    peers = [Speaker(f"198.19.1.{i + 1}", hold=HOLD, buffer=4096 * STALLED) for i in range(24)]
    if STALLED:
        for it in peers:
            it.reads = False
        for block in range(1, 50):
            peers[0].send(peers[0].announcement([route(V4, f"16.{block}.{n}.0/24") for n in range(200)]))
    peers[0].send(peers[0].announcement([route(V4, f"16.0.{n}.0/24") for n in range(200)]))
    time.sleep(2)
    apart = [number(cluster(lab)["leader"])] if LEADER else list(range(NODES // 2))
    lab.fault("partition", *apart)
    time.sleep(float(os.environ.get("AFTER", 2)))
    if HEAL:
        background(lambda: time.sleep(3) or lab.fault("heal"))
    done = lab.on(apart[0], STRATUS, "cluster", "stop", "--force")
    say(done.returncode, done.stdout, done.stderr)
    for it in peers:
        it.reads = True
    time.sleep(4)
    lost, running = [it.ended for it in peers if it.ended], list(lab.pids())
    if HEAL:
        return [f"{len(lost)} of {len(peers)} sessions have ended, and these nodes run: {running}"] * (bool(running) or len(lost) < len(peers))
    found = [f"{len(lost)} of {len(peers)} sessions that the majority served have ended: {set(lost)}"] * bool(lost)
    return found + [f"these nodes run: {running}"] * (running != [n for n in range(NODES) if n not in apart])


run_lab(check, both_versions(hold=HOLD), nodes=NODES)
