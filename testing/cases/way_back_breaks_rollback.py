#!/usr/bin/env python3
"""A cluster is upgraded from protocol 6 by the book. A change is made with --confirm-within, and confirmed. The operator goes back to the earlier
release, which "can read what they then write" (docs/deployment.md), and runs `config rollback`, which "undoes the last change".

OLD_STRATUS names the earlier program. CONTROL=1 runs that all along."""

from machines import *

OLD = os.environ.get("OLD_STRATUS") or sys.exit(2)
NEW = OLD if os.environ.get("CONTROL") else STRATUS


def switch(site, program):
    if site.running:
        site.do(0, "cluster", "stop", "--force", program=OLD)
        site.kill(0, 1, 2)
    site.start(0, 1, 2, program=program)
    for i in range(3):
        assert not site.do(i, "wait", "--redundant", program=program, seconds=30)[0]


def check(site):
    for i in range(3):
        site.install(i, site.text(range(3)))
    switch(site, OLD)
    switch(site, NEW)
    file = site.file("mine.toml", site.text(range(3)).replace("[group.clients]", "[group.clients]\nmax_prefixes = 5000"))
    assert not site.tell(0, "config", "apply", file, "--confirm-within", "5m", program=NEW)[0]
    assert not site.tell(0, "config", "confirm", program=NEW)[0]
    switch(site, OLD)
    site.tell(0, "config", "history", program=OLD)
    site.tell(0, "config", "show", 2, program=OLD)
    site.tell(0, "config", "rollback", program=OLD)
    return ["the last change cannot be rolled back"] * ("5000\n" in site.do(0, "config", "show", program=OLD)[1].replace("65000", ""))


on_site(check)
