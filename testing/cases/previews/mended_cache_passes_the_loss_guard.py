#!/usr/bin/env python3
"""A change of `rpki.caches` is previewed with the ROAs of the old caches, or with none, and passes the loss guard.

The import policy rejects invalid routes, and the cache's port is mistyped, so there are no ROAs. The operator mends
the port. `config diff` foresees no loss and does not say that it cannot tell, an unforced `apply` succeeds, and the
client loses half its routes.

Promises: C10 (refuses a change that costs over 10%, or that it cannot preview), C9.
CONTROL=1 begins with the right port, and adds the term instead, which is refused."""

from caveats import *

RPKI = f'\n[rpki]\nstartup_wait = 0\ncaches = ["127.0.0.1:{3323 if CONTROL else 3332}"]\n'
ROUTES = [route(V4, f"{block}.{n}.0.0/16") for block in (20, 40) for n in range(200)]
TEXT = config(rest=RPKI + VALIDATED)


def validating(text):
    return text.replace('import = "any"', 'import = "validated"')


def check(lab):
    cache = Cache(lab)
    assert settle(lab)
    feed, client = connect("198.18.1.1"), connect("198.19.1.1")
    load(feed, ROUTES)
    assert until(lambda: len(client.table) == len(ROUTES), 10)
    if CONTROL:
        assert until(lambda: cache.clients, 25)
        time.sleep(2)
    file = edited(lab, lambda it: validating(it).replace(":3332", ":3323"))
    for verb in "diff", "apply":
        say(said(cli(lab, "config", verb, file)))
    until(lambda: len(client.table) == len(ROUTES) // 2, 10)
    return [f"an unforced change left the client {len(client.table)} of {len(ROUTES)} routes"] * (len(client.table) < len(ROUTES))


run_lab(check, TEXT if CONTROL else validating(TEXT), seconds=90)
