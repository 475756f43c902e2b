#!/usr/bin/env python3
"""Three of seven nodes, cut off from the rest, answer a ROUTE-REFRESH that was sent after the cut with a whole table of old routes.

A client has all its copies on the three. They are cut off, and a source on the majority then replaces all its routes. Once those
bytes are acknowledged the client asks for a refresh. It must get no UPDATE until the heal. CONTROL=1 asks for no refresh."""

from asking import *

RACK = (0, 1, 2)


def check(lab):
    whole(lab)
    hosts = {}
    for host in range(1, 30):
        probe = Speaker(address := f"198.19.1.{host}")
        shown = lab.ask("show", "peer", address)
        hosts.setdefault(tuple(sorted(map(number, [shown["owner"], *shown["standbys"]]))), []).append(address)
        probe.hang_up()
    time.sleep(3)
    got, keys = [], [route(V4, f"16.{n}.0.0/16") for n in range(200)]
    version = lambda n: attribute(0xC0, 8, struct.pack("!I", n))
    source = Speaker(hosts[4, 5, 6][0], [V4])
    client = Speaker(hosts[RACK][0], [V4], refresh=True, seen=lambda _, key, __, found: got.append((time.monotonic(), found and found[8][3])))
    source.send(source.announcement(keys, version(1)))
    assert until(lambda: len(client.table) == len(keys), 5)
    time.sleep(1)
    got.clear()
    lab.fault("partition", *RACK)
    cut = time.monotonic()
    time.sleep(0.1)
    source.send(source.announcement(keys, version(2)))
    assert wait_for(source.acknowledged, 3)
    if not CONTROL:
        client.refresh(V4)
    say(f"the new routes were acknowledged {time.monotonic() - cut:.2f} s after the cut")
    time.sleep(3)
    during = list(got)
    lab.fault("heal")
    assert until(lambda: all(it[0][8][3] == 2 for it in list(client.table.values())), 30)
    return [f"the minority sent {len(during)} routes of version {during[0][1]}, {during[-1][0] - cut:.2f} s after the cut"] if during else []


run_lab(check, config(), nodes=7, flags=["--threads", 1], seconds=110)
