#!/usr/bin/env python3
"""The preview counts on the return of peers that `max_sessions` will keep out.

Three upstreams share a range. One change resets them, and limits the range to one session. `apply` says "No route changes.",
and the client loses two thirds of its routes for good. The preview asks only whether each peer's OPEN would be accepted.

Promises: C9, C10, and operating.md, "Trying a change": a peer that is "over a new limit" counts as gone.
CONTROL=1: the limit is three."""

from disks import *

RANGE = '[[peer]]\naddress = "198.19.5.0/24"\ngroup = "clients"\n'


def check(net):
    def feed():
        for n in 1, 2, 3:
            if source := plant.connect(f"198.19.5.{n}"):
                source.send(source.announcement([route(V4, f"16.{n}.{it}.0/24") for it in range(100)]))
            time.sleep(0.5)

    plant = Plant(net)
    plant.found([0, 1, 2], RANGE)
    client = plant.connect("198.19.0.1")
    feed()
    assert wait_for(lambda: len(client.table) == 300, 10)
    edited = f"{RANGE}add_path.receive = true\nmax_sessions = {3 if CONTROL else 1}\n"
    status, told = plant.tell(0, "config", "apply", plant.install(0, plant.installed(0).replace(RANGE, edited)))
    if status:
        assert "--allow-loss" in told
        return []
    feed()
    is_whole = wait_for(lambda: len(client.table) == 300, 5)
    return [f"the client has {len(client.table)} of 300 routes, and `apply` said: {told.splitlines()[-2]}"] * (not is_whole)


main(check)
