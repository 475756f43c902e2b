#!/usr/bin/env python3
"""Two PEs send VPN routes to BIRD, and only one of them has a session with Stratus. `compare --mrt` with the dump of `master4` says that the
two agree, names nothing as not compared, and exits with 0.

The manual says that it finds missing sessions, that "the report names any family ... that the dump lacks", and that a missing family makes it fail.

Promise: I6. Bugs 1067 and 1174 were the same for IPv6.
Cause: `with_dump` (stratus/src/cli/migrate.rs) reads Stratus's side from `/v1/mrt`, which has only unicast, so `close_prefix` never sees another family.
CONTROL=1: those routes are IPv6 unicast, which the report names."""

from migration import *

FAMILY, CHANNEL, PREFIX = (V6, "ipv6", "2a00:{}::/32") if CONTROL else (VPN, "vpn4 mpls", "10.0.{}.0/24")
TEXT = bird("vpn4 table pes;", f"ipv4 {{ import all; export all; }}; {CHANNEL} {{ import all; export all; }};")


def check(lab):
    with old_reflector(lab, TEXT) as folder:
        for connect, sources in (to_old, (A, C)), (to_new, (A,)):
            client = connect(B, (V4, FAMILY))
            for n, it in enumerate(connect(it, (V4, FAMILY)) for it in sources):
                it.send(announcement(it, PREFIX.format(n + 1), family=FAMILY) + announcement(it, "16.0.0.0/24") * (n == 0))
            assert wait_for(lambda client=client, sources=sources: len(client.table) == 1 + len(sources), 15)
        done = compare(lab, "--mrt", bird_dump(folder))
    assert "The two agree on 1 of 1" in done.stdout, done
    return [f"Stratus lacks a PE's session and its routes, and `compare` passes: {done.stdout!r}"] * (not done.returncode and "Not compared" not in done.stdout)


run(check, config('families = ["ipv4", "ipv6", "vpnv4"]'), seconds=90)
