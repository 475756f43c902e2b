#!/usr/bin/env python3
"""A cache that is added behind a dead one is previewed with the dead one's ROAs, and passes the loss guard.

The import policy rejects invalid routes. The only cache fails, and its ROAs stay. The operator adds a second, whose ROAs differ.
`config diff` foresees no loss and does not say that it cannot tell, an unforced `apply` succeeds, and the client loses half its routes.

Promises: C10 (refuses a change that costs over 10%, or that it cannot preview), C9; docs/operating.md ("other `caches`").

CONTROL=1 lists the new cache first, which is refused.
"""

from connectors import *

os.environ.pop("STRATUS_ALLOW_LOSS")
OLD, NEW = '"127.0.0.1:3323"', '"127.0.0.1:3324"'
REST = f"""[rpki]
caches = [{OLD}]
[policy.validated]
default = "accept"
term = [{{ match.rpki = ["invalid"], then.action = "reject" }}]
"""
ROUTES = [route(V4, f"{block}.{n}.0.0/16") for block in (20, 40) for n in range(200)]


def check(lab):
    first = Cache(lab, [("20.0.0.0/8", 16, 64001)])
    Cache(lab, [("20.0.0.0/8", 16, 64999)], port=3324)
    assert settle(lab)
    feed, client = connect("198.18.1.1"), connect("198.19.1.1")
    feed.send(feed.announcement(ROUTES))
    assert until(lambda: first.routers and len(client.table) == len(ROUTES), 40)
    first.stop()
    assert until(lambda: "No cache works" in cli(lab, "show", "rpki").stdout, 30)
    file = edited(lab, lambda it: it.replace(OLD, f"{NEW}, {OLD}" if CONTROL else f"{OLD}, {NEW}"))
    for verb in "diff", "apply":
        say(said(cli(lab, "config", verb, file)))
    until(lambda: len(client.table) == len(ROUTES) // 2, 20)
    assert not feed.ended and not client.ended
    return [f"an unforced change left the client {len(client.table)} of {len(ROUTES)} routes"] * (len(client.table) < len(ROUTES))


run(check, config(rest=REST).replace('import = "any"', 'import = "validated"'), seconds=120)
