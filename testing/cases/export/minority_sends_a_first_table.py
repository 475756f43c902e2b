#!/usr/bin/env python3
"""Three of seven nodes, cut off from the rest, send a whole first table of old routes to a client that calls after the cut.

The client's slot has all its copies on the three, and has a connection already. A source on the majority replaces all its routes after
the cut. Once those bytes are acknowledged the client calls. It must get no UPDATE until the heal. CONTROL=1 has it call 3 s after the cut."""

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
    source.send(source.announcement(keys, version(1)))
    # It stands for any other peer of that slot.
    _neighbour = socket.create_connection((SERVICE, 179), 5, (hosts[RACK][0], 0))
    time.sleep(2)
    lab.fault("partition", *RACK)
    cut = time.monotonic()
    time.sleep(3 if CONTROL else 0.1)
    source.send(source.announcement(keys, version(2)))
    assert wait_for(source.acknowledged, 3)
    try:
        client = Speaker(hosts[RACK][0], [V4], patience=2, seen=lambda _, key, __, found: got.append((time.monotonic(), found and found[8][3])))
    except OSError:
        return []
    time.sleep(2)
    say(f"End-of-RIB: {client.ends_of_rib}")
    return [f"the minority sent {len(got)} routes of version {got[0][1]}, {got[-1][0] - cut:.2f} s after the cut"] if got else []


run_lab(check, config(), nodes=7, flags=["--threads", 1], seconds=110)
