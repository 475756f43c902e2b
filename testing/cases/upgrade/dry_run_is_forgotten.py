#!/usr/bin/env python3
"""The configuration has 2.4 MB of prefix lists, so the history keeps one earlier version. An operator disables a peer, and looks at `config rollback --dry-run`.
Another on the same account disables two more. "After `rollback --dry-run`, that rollback is refused if anything has changed since" (docs/configuration.md).
CONTROL=1 has a short configuration."""

from asking import *


def check(lab):
    def run(*words):
        done = cli(lab, 0, *words)
        say(*words[:3], said(done)[:400])
        return not done.returncode

    os.environ["XDG_STATE_HOME"] = f"{lab.files}/home"
    whole(lab)
    prefixes = ",".join(f'"{20 + i // 65536}.{i // 256 % 256}.{i % 256}.0/24"' for i in range(10 if CONTROL else 140_000))
    assert run("config", "apply", edited(lab, lambda it: it + f"\n[prefix_set.long]\nprefixes = [{prefixes}]\n"))
    assert run("peer", "disable", "198.19.0.1") and run("config", "rollback", "--dry-run")
    assert run("peer", "disable", "198.19.0.2") and run("peer", "disable", "198.19.0.3")
    return ["the rollback was accepted, and undid another change than its dry run had shown"] * run("config", "rollback")


run_lab(check, config())
