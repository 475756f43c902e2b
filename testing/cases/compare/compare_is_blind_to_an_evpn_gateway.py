#!/usr/bin/env python3
"""A client sends both reflectors the same EVPN prefix route with a gateway address. FRR 8.4 reflects it without the gateway, and Stratus with it.
`compare --with --to` says that the two agree, and exits with 0. It does not see a different ESI or VPLS block size either.

Promise: I5.
Cause: `compare` keeps only the labels of what an NLRI has beside its key.
CONTROL=1: the route has no gateway."""

from families import EVPN, Router, packed, rd, targets, typed
from migration import *

TEXT = frr().replace(" address-family ipv4 unicast", " address-family l2vpn evpn\n  neighbor CLIENTS activate\n  neighbor CLIENTS route-reflector-client\n exit-address-family\n address-family ipv4 unicast")
ROUTE = typed(5, rd(1) + bytes(14) + b"\x18" + packed("10.0.0.0") + packed("0.0.0.0" if CONTROL else "10.9.9.1") + b"\0\0\x0a")


def check(lab):
    with old_reflector(lab, TEXT):
        old = [retried(lambda it=it: Router(it, [EVPN], connected=socket.create_connection((OLD, 179), 5, (it, 0)))) for it in (A, B)]
        new = [retried(lambda it=it: Router(it, [EVPN])) for it in (A, B)]
        for source, client in (old, new):
            source.announce(EVPN, ROUTE, targets(1))
            assert wait_for(lambda client=client: client.rib, 15)
        theirs, ours = (it[1].held(EVPN)[0].hex() for it in (old, new))
        done = compare(lab, "--with", OLD, "--source", WATCHER, "--to", B, "--patience", "3s")
        assert "The two agree on" in done.stdout, done.stderr
        is_blind = theirs != ours and not done.returncode
        return [f"FRR sends {theirs}, Stratus sends {ours}, and `compare` says: {done.stdout.splitlines()[0]}"] * is_blind


run_imported(TEXT, check)
