#!/usr/bin/env python3
"""`routed` steering, three racks. The links of racks 1 and 2 to the spine lose all that they send, as in bug 256, and all sessions go on through n0.
n0 gets SIGTERM, and rightly serves on. Then n1 crashes and starts again. Its rack is as cut off as before, so n0 must still serve on.

CONTROL=1 leaves n1 running. HOW=drain sends no SIGTERM, and gives an unforced `node drain n0` 10 s after the restart."""

from operating import *

DRAIN = ENV("HOW") == "drain"


def check(lab):
    peers = [Speaker(f"198.19.1.{i + 1}", (V4,)) for i in range(12)]
    show = lambda: print(*[it for it in said(cli(lab, "show", "cluster", node=2)).splitlines() if not it.startswith("Broken")], sep="\n")
    assert settle(lab)
    time.sleep(3)
    for node in 1, 2:
        lab.fault("lose", 100, node, "port=spine", "way=out")
        time.sleep(3)
    time.sleep(3)
    if not DRAIN:
        os.kill(int(lab.pids()[0]), 15)
    time.sleep(3)
    show()
    assert 0 in lab.pids() and not any(it.ended for it in peers), "n0 has not waited"
    if not CONTROL:
        lab.fault("crash", 1)
        time.sleep(1)
        lab.fault("restart", 1)
    if DRAIN:
        time.sleep(HOLD_S + 1)
        show()
        assert not any(it.ended for it in peers), "a session ended before the command"
        print(said(cli(lab, "node", "drain", "n0", node=2)))
    time.sleep(HOLD_S + 5)
    say("n0 has exited:", 0 not in lab.pids())
    lost = [it.ended for it in peers if it.ended]
    return [f"{len(lost)} of {len(peers)} sessions ended: {set(lost)}"] * bool(lost)


run_lab(check, config(), flags=["--racks", 3], seconds=110)
