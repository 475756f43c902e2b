#!/usr/bin/env python3
"""BIRD sends a client a discard route with the next hop 240.0.0.1, which Stratus treats as withdrawn. The client would lose it at the
cut-over. `compare --with --to` says that the two agree, and exits with 0. So it would for every route that Stratus's decoder refuses.

Promises: I5, I1.
Cause: `compare` reads the other's UPDATEs with that decoder, and takes its treat-as-withdraw for a withdrawal.
CONTROL=1: the route has an ordinary next hop."""

from migration import *

TEXT = bird()


def check(lab):
    with old_reflector(lab, TEXT):
        old, new = ([connect(A), connect(B)] for connect in (to_old, to_new))
        for source, client in (old, new):
            source.send(announcement(source, "16.0.0.0/24", hop="192.0.2.1" if CONTROL else "240.0.0.1") + announcement(source, "17.0.0.0/24"))
            assert wait_for(lambda client=client: client.table, 15)
        quiet(old + new)
        theirs, ours = len(old[1].table), len(new[1].table)
        done = compare(lab, "--with", OLD, "--source", WATCHER, "--to", B, "--patience", "3s")
        assert "The two agree on" in done.stdout, done.stderr
        is_blind = theirs != ours and not done.returncode
        return [f"the client has {theirs} routes from BIRD and {ours} from Stratus, and `compare` says: {done.stdout.splitlines()[0]}"] * is_blind


run(check, imported(TEXT)[0], seconds=90)
