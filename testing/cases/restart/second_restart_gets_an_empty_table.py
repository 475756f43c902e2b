#!/usr/bin/env python3
"""A PE with RT-constrain whose first connection after a graceful restart breaks is sent End-of-RIB for an empty VPN table.

The PE holds 200 VPN routes, and restarts. Its new connection is reset before it has sent a membership. It connects again, still with
Restart State and Forwarding State, and sends its memberships and their End-of-RIB two seconds later. Stratus has dropped the old
memberships at the second loss, but acts as if it had kept them: End-of-RIB for VPNv4 comes at once, before any route. So the PE clears
all that it still forwards by. Release 0.2.0 waits for the memberships.

Promises: G15, F14; families.md ("does not wait for a restarting peer whose memberships were kept").

HOW=late has the N bit, and a first return after the Restart Time. CONTROL=1 leaves out the connection that breaks.
"""

from families import *

ROUTES, IS_LATE = 200, os.environ.get("HOW") == "late"


def check(lab):
    assert settle(lab)
    source = Router("198.19.0.1", [VPN])
    for n in range(ROUTES):
        source.announce(VPN, labelled(f"10.1.{n}.0/24", stack(50), rd(1)), targets(1))

    def connect(restarted):
        return Router("198.19.1.1", [VPN, RTC], restart=0x4003 if IS_LATE else 60, restarted=restarted)

    def ask(pe):
        pe.announce(RTC, membership(1))
        pe.end_of_rib(RTC)
        assert wait_for(lambda: len(pe.held(VPN)) == ROUTES and VPN in pe.ends_of_rib, 10)
        pe.end_of_rib(VPN)

    ask(pe := connect(False))
    time.sleep(1)
    pe.hang_up(True)
    time.sleep(6 if IS_LATE else 1)
    if not CONTROL:
        pe = connect(True)
        time.sleep(0.5)
        pe.hang_up(True)
        time.sleep(1)
    pe = connect(True)
    has_ended, held = wait_for(lambda: VPN in pe.ends_of_rib, 2), len(pe.held(VPN))
    ask(pe)
    return [f"End-of-RIB for VPNv4 came after {held} of {ROUTES} routes"] * (has_ended and held < ROUTES)


run_lab(check, config(offer(VPN, RTC) + "graceful_restart = true"), seconds=60)
