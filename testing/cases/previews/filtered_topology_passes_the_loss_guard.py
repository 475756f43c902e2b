#!/usr/bin/env python3
"""A change that takes a few BGP-LS routes away passes the loss guard, and withdraws every route of a client.

Two producers each export one area. An import policy rejects the routes of the second, in whose area the only exit lies. The preview
counts those few routes, but keeps the present costs, so it does not see that the tracked next hop becomes unreachable.

Promises: C9, C10 (a change that loses over 10%, or cannot be previewed, is refused).
CONTROL=1: the first producer exports both areas."""

from connectors import *

os.environ.pop("STRATUS_ALLOW_LOSS", None)
SECOND = '[[peer]]\naddress = "198.19.8.2"\ngroup = "clients"\n'
REST = f'[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/16"]\n[policy.nothing]\ndefault = "reject"\n{SECOND}'
KEYS = many(500)


def check(lab):
    first, second = Producer(), Producer("198.19.8.2")
    for it in range(1, 7):
        first.router(it), first.link(it, it % 6 + 1)
    for producer in [second] + [first] * CONTROL:
        producer.router(9), producer.link(6, 9)
    # Without a third, the first would lose all that it is sent, which the guard notices.
    third = Producer("198.19.8.3")
    third.router(8), third.link(5, 8)
    first.end(), second.end(), third.end()
    assert until(lambda: igp(lab)["state"] == "current", 20)
    source, client = connect("198.19.0.1"), connect("198.19.0.2")
    announce(source, KEYS, loopback(9))
    assert until(lambda: len(client.table) == len(KEYS), 10)
    file = edited(lab, lambda text: text.replace(SECOND, SECOND + 'import = "nothing"\n'))
    done = cli(lab, "config", "apply", file)
    say(said(done))
    if done.returncode:
        assert "--allow-loss" in said(done)
        return []
    until(lambda: not client.table, 10)
    return [f"`apply` went ahead, and the client has {len(client.table)} of {len(KEYS)} routes"] * (len(client.table) < len(KEYS))


run(check, config(clients='families = ["ipv4", "bgp-ls"]', rest=REST))
