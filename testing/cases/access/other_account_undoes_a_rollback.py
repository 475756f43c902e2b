#!/usr/bin/env python3
"""A bad change is in force. Two operators, with an account or a machine each, follow the runbook one after the other: `config history`, and `config rollback`.
"To undo a rollback takes a dry run or a version's number" (docs/configuration.md), so the second must be refused. CONTROL=1: they share their account."""

from asking import *

BAD = "max_prefixes = 7777"


def check(lab):
    def operator(name, *words):
        os.environ["XDG_STATE_HOME"] = f"{lab.files}/home-{'a' if CONTROL else name}"
        done = cli(lab, 0, "config", *words)
        say(f"{name}$ config {words[0]}", said(done))

    whole(lab)
    operator("a", "apply", edited(lab, lambda it: it.replace("[group.clients]", f"[group.clients]\n{BAD}")))
    for name in "ab":
        operator(name, "history")
        operator(name, "rollback")
    return ["a bare `config rollback` undid a rollback, and the bad change is in force again"] * (BAD in fetch(lab, 0, "/v1/config")["text"])


run_lab(check, config())
