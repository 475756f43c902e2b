#!/usr/bin/env python3
"""BIRD sends an ADD-PATH client two paths, the better with the next hop 240.0.0.1, which Stratus refuses. The client would lose that path
at the cut-over. `compare --with --to --add-path` says that the two agree, names nothing, and exits with 0.

Promises: I5, I1. It is what is left of bug 1492.
Cause: `apply` (migrate/src/compare/session.rs) notes refusals by prefix and not by path id, so the next path clears the note.
CONTROL=1: only the refused path exists."""

from migration import *

TEXT = bird(clients="ipv4 { import all; export all; add paths tx; };")


def check(lab):
    with old_reflector(lab, TEXT):
        old, new = ([connect(A), connect(C), connect(B, add_path=1)] for connect in (to_old, to_new))
        for side in (old, new):
            for at, hop in enumerate(["240.0.0.1", "192.0.2.1"][: 2 - CONTROL]):
                side[at].send(announcement(side[at], "16.0.0.0/24", hop=hop, pref=100 - at))
        quiet(old + new)
        theirs, ours = table(old[2]), table(new[2])
        assert theirs != ours
        done = compare(lab, "--with", OLD, "--source", WATCHER, "--to", B, "--add-path", "--patience", "3s")
        assert "The two agree on" in done.stdout, done.stderr
        return [f"BIRD sends {theirs}, Stratus sends {ours}, and `compare` says: {done.stdout}"] * (not done.returncode)


run(check, imported(TEXT)[0], seconds=90)
