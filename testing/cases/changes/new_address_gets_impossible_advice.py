#!/usr/bin/env python3
"""`config diff` of a file that gives a node another address says to use --confirm-within. That must then not be refused.

CONTROL=1 changes the nodes' steering interface instead."""

from machines import *


def check(site):
    site.found([0, 1, 2])
    change = ('"peer0"', '"peer1"') if os.environ.get("CONTROL") else ("192.0.2.12:7179", "192.0.2.12:7180")
    file = site.file("mine.toml", site.text(range(3)).replace(*change))
    is_advised = "use --confirm-within" in site.tell(0, "config", "diff", file)[1]
    return ["the advised option is refused"] * bool(is_advised and site.tell(0, "config", "apply", file, "--confirm-within", "5m")[0])


on_site(check)
