#!/usr/bin/env python3
"""Two nodes of three are dead, and `cluster stop --force` is run on the third, which has a copy of every session.

No Cease can commit, but no peer may be left to wait for its hold timer. With a majority (DEAD=1) each must get a Cease.
"""

from speakers import *


def check(lab):
    assert settle(lab)
    dead = int(os.environ.get("DEAD", 2))
    peers = [Speaker(f"198.19.1.{i + 1}", hold=30) for i in range(12)]
    peers[0].send(peers[0].announcement([route(V4, f"16.0.{n}.0/24") for n in range(200)]))
    time.sleep(5)
    lab.fault("kill", *range(1, 1 + dead))
    time.sleep(3)
    done = lab.on(0, STRATUS, "cluster", "stop", "--force")
    print(done.returncode, done.stdout, done.stderr)
    wait_for(lambda: all(it.ended for it in peers), 3)
    print([it.ended for it in peers])
    left = sum(not (it.ended or "").startswith("" if dead > 1 else "NOTIFICATION 6") or not it.ended for it in peers)
    wrong = ("Cease" in done.stdout) != (dead > 1)
    return [f"{left} of {len(peers)} peers were not told"] * bool(left) + ["the command is wrong about the Cease"] * wrong


run_lab(check, both_versions(hold=30))
