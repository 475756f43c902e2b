#!/usr/bin/env python3
"""Going back to 0.2.0 finds no difference in the memberships of a PE on IPv6, and then lists a next hop that the PE does not hold.

STRATUS_SECOND_BIN names release 0.2.0. The PE holds a membership with our IPv6 address as next hop, where 0.2.0 sends the IPv4 address.
The hand-over succeeds without --allow-differences, and sends no correction. `show route --to` then disagrees with the wire.

Promises: U3, A6. CONTROL=1 connects over IPv4.
"""

from families import *


def check(lab):
    assert settle(lab)
    pe = Router("198.19.0.1" if CONTROL else "2001:db8:1::1", [VPN, RTC])
    pe.announce(RTC, membership(1), hop=pe.address)
    pe.end_of_rib(RTC)
    assert wait_for(lambda: pe.held(RTC), 10)
    done = subprocess.run([LAB, "fault", "upgrade"], capture_output=True, text=True, check=False)
    if "routes differ" in done.stderr:
        return []
    assert done.returncode == 0, done.stderr
    time.sleep(5)
    words = [os.environ["STRATUS_SECOND_BIN"], "--socket", f"{lab.files}/n3.sock", "show", "route", "--to", pe.address]
    listed = subprocess.run(words, capture_output=True, text=True, check=True).stdout.splitlines()[1].split()[1]
    held = str(ipaddress.ip_address(pe.paths(RTC, membership(1))[0][1][3]))
    assert not pe.ended
    return [f"no route was said to differ, but the PE holds the next hop {held}, and is listed with {listed}"] * (held != listed)


if "STRATUS_SECOND_BIN" not in os.environ:
    sys.exit(2)
run_lab(check, both_versions(offer(VPN, RTC) + 'rt_constrain.send = "memberships"'), seconds=90)
