#!/usr/bin/env python3
"""Two operators, both root on one machine, answer the same incident: a change has let a bad peer in. Each looks at `config rollback --dry-run`,
which shows that the peer will be shut out. One rolls back, and then the other. "After `rollback --dry-run`, that rollback is refused if anything
has changed since. Operators who share an account [...] can tell their changes apart with the dry run" (docs/configuration.md).

CONTROL=1 has the first operator apply the good file instead."""

from machines import *

BAD = "198.18.1.7"


def check(site):
    os.environ["XDG_STATE_HOME"] = site.folder
    site.found([0, 1, 2])
    assert not site.tell(0, "peer", "disable", BAD)[0]
    good = site.file("good.toml", site.do(0, "config", "show")[1] + "\n")
    assert not site.tell(0, "peer", "enable", BAD)[0]
    for _ in range(2):
        assert not site.tell(0, "config", "rollback", "--dry-run")[0]
    first = ("apply", "--if-version", 3, good) if os.environ.get("CONTROL") else ("rollback",)
    assert not site.tell(0, "config", *first)[0]
    site.tell(0, "config", "rollback")
    site.tell(0, "config", "history")
    try:
        Speaker(BAD, patience=2)
        return ["the second rollback was not refused, and has put the bad change back: the peer has a session"]
    except OSError:
        return []


on_site(check)
