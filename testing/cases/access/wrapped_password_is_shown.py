#!/usr/bin/env python3
"""A group is written as an inline table, with a line break or a comment between `password` and its value. `apply` takes that.
Neither `config show` nor the loopback port, which every user may read, may then give the password. CONTROL=1 keeps key and value on one line."""

from asking import *

BREAKS = [" = "] if CONTROL else [" =\n    ", " = # changed in May\n    ", "\n    = "]


def check(lab):
    complaints = []
    for between in BREAKS:
        group = f'\n[group]\nsigned = {{\n  role = "client",\n  password{between}"hunter2",\n}}\n'
        done = cli(lab, 0, "config", "apply", "--force", edited(lab, lambda text: text + group))
        if done.returncode:
            say("refused:", said(done))
            continue
        shown = lab.on(1, STRATUS, "config", "show")
        assert not shown.returncode, said(shown)
        complaints += [f"the password is shown after {between!r}"] * ("hunter2" in shown.stdout)
    return complaints


run_lab(check, config(), flags=("--threads", 1))
