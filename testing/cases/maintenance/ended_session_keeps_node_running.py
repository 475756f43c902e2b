#!/usr/bin/env python3
"""A peer with no hold timer connects once, and hangs up. The only session that is left has a hold time of 9 s. Two nodes of three then die,
and the third gets SIGTERM. "A node without a majority exits once the longest hold time of any session has passed, and 10 s at least"
(docs/guarantees.md, P7), so it must be gone well within 40 s.

GONE_HOLD_S=90 gives the peer that leaves the default hold time instead. CONTROL=1 gives it 9 s."""

from machines import *

GONE_HOLD_S = 9 if os.environ.get("CONTROL") else int(os.environ.get("GONE_HOLD_S", 0))


def check(site):
    site.found([0, 1, 2])
    staying, gone = Speaker("198.19.0.1"), Speaker("198.19.0.2", hold=GONE_HOLD_S)
    time.sleep(2)
    gone.hang_up()
    assert wait_for(lambda: site.json(0, "show", "cluster")["sessions"] == 1, 10)
    time.sleep(5)
    site.tell(0, "show", "summary")
    site.kill(1, 2)
    began = time.monotonic()
    site.signal(signal.SIGTERM, 0)
    has_exited = wait_for(lambda: not site.is_running(0), 40)
    say(f"after {time.monotonic() - began:.0f} s n0 has exited: {has_exited}. The last session: {staying.ended}")
    print(*site.lab.log("stopping")[-3:], sep="\n")
    return [] if has_exited else ["40 s after SIGTERM the node still waits, for the hold time of a session that had ended before"]


on_site(check, both_versions(hold=90))
