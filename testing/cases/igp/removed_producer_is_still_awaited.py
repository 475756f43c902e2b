#!/usr/bin/env python3
"""One of two equal producers does not survive a loss of power. The other sends the whole IGP, and the operator removes the dead one from
the configuration. It is awaited all the same, so `track` does nothing for two minutes: a PE dies, and the client keeps its next hop.

Promises: B3, K9.
Cause: `review_expected` (outside/costs.rs) does not ask whether a saved source is still a peer, as `Deferral::lacks` does. The count of
routers cannot end the wait either, as the dead producer was one of them.

CONTROL=1: the other producer dies, whose paths were not the best.
"""

from connectors import *

ENTRY = '[[peer]]\naddress = "198.19.8.{}"\ngroup = "clients"\n'
REST = ENTRY.format(9) + ENTRY.format(10) + '[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n'
KEY, (DEAD, LIVING) = route(V4, "20.0.0.0/24"), (10, 9) if CONTROL else (9, 10)


def export(number, routers):
    producer = Producer(f"198.19.8.{number}")
    producer.router(1)
    for it in routers:
        producer.router(it), producer.link(1, it)
    producer.end()
    return producer


def check(lab):
    both = [export(it, range(2, 11)) for it in (9, 10)]
    assert until(lambda: igp(lab)["routers"] == 10, 20)
    time.sleep(3)
    lab.fault("crash", "all")
    assert until(lambda: all(it.peer.ended for it in both), 15)
    lab.fault("restart", "all")
    assert settle(lab)
    producer = export(LIVING, [*range(2, 9), LIVING])
    done = cli(lab, "config", "apply", "--force", edited(lab, lambda it: it.replace(ENTRY.format(DEAD), "")))
    say(said(done))
    assert not done.returncode
    announce(connect("198.19.0.1"), [KEY], loopback(2), 200), announce(connect("198.19.0.2"), [KEY], loopback(5))
    client = connect("198.19.1.1")
    assert until(lambda: igp(lab)["routers"] == 9 and next_hop(client, KEY) == loopback(2), 20)
    producer.withdraw(producer.half(1, 2), producer.half(2, 1))
    has_moved = until(lambda: next_hop(client, KEY) == loopback(5), 40)
    say(said(cli(lab, "show", "igp")))
    assert not client.ended
    return ["40 s after a PE died, the client still has its next hop"] * (not has_moved)


run(check, config('families = ["ipv4", "bgp-ls"]', rest=REST).replace("198.19.0.0/16", "198.19.0.0/22"))
