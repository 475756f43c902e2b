#!/usr/bin/env python3
"""The operator takes `[igp]` out, retires the producer and its router, and puts `[igp]` back with another producer. No node restarts.
Yet `track` does nothing for two minutes: a PE dies, and the client keeps its next hop.

Promises: B3, K9, and docs/igp.md, by which the saved producers are awaited only "after a cold start".
Cause: `costs::run` (outside/costs.rs) loads the file `producers` whenever the log has no costs, and nothing deletes it with `[igp]`.

CONTROL=1: the new producer has the old one's address.
"""

from connectors import *

IGP = 'routers = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n'
KEY = route(V4, "20.0.0.0/24")


def export(number, count):
    producer = Producer(f"198.19.8.{number}")
    producer.router(1)
    for it in range(2, count + 1):
        producer.router(it), producer.link(1, it)
    producer.end()
    return producer


def check(lab):
    def apply(keys):
        done = cli(lab, "config", "apply", "--force", edited(lab, lambda it: it.replace(IGP, "").replace("[igp]\n", "[igp]\n" + keys)))
        assert not done.returncode, said(done)

    old = export(1, 10)
    assert until(lambda: igp(lab)["routers"] == 10, 20)
    announce(connect("198.19.0.1"), [KEY], loopback(2), 200), announce(connect("198.19.0.2"), [KEY], loopback(5))
    client = connect("198.19.1.1")
    time.sleep(3)
    apply("")
    old.peer.hang_up()
    time.sleep(3)
    new = export(1 if CONTROL else 2, 9)
    apply(IGP)
    assert until(lambda: igp(lab)["routers"] == 9 and next_hop(client, KEY) == loopback(2), 20)
    new.withdraw(new.half(1, 2), new.half(2, 1))
    has_moved = until(lambda: next_hop(client, KEY) == loopback(5), 40)
    say(said(cli(lab, "show", "igp")))
    assert not client.ended
    return ["40 s after a PE died, the client still has its next hop"] * (not has_moved)


run(check, config('families = ["ipv4", "bgp-ls"]', rest="[igp]\n" + IGP))
