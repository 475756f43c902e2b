#!/usr/bin/env python3
"""Under `routed`, one node's port drops what the peers' range sends, as a wrong ACL would. Probes pass.

The two other racks are sound, so a connected majority can still reach every peer: that node need only
withdraw its route. No session may end (P8). With `control`, the port drops a range that has no peers.
"""

from speakers import *


def check(lab):
    assert settle(lab)
    peers = [Speaker(f"198.19.0.{n}") for n in range(1, 25)]
    time.sleep(3)
    lab.fault("lose", 100, 0, "port=peers", "way=in", f"peer=198.19.{int('control' in sys.argv)}.0/24")
    time.sleep(3 * HOLD_S)
    print(lab.on(0, STRATUS, "show", "cluster").stdout)
    lost = [it.ended for it in peers if it.ended]
    return [f"{len(lost)} of {len(peers)} sessions ended: {set(lost)}"] * bool(lost)


run_lab(check, both_versions(), flags=["--racks", 3], seconds=120)
