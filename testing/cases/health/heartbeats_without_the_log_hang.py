#!/usr/bin/env python3
"""A follower that hears the leader's heartbeats, but has no connection for the log, answers no request and ignores SIGTERM.

Three nodes. A follower's link to the others loses packets of over 576 bytes. It is taken out of service, and holds nothing. Its log's
connection is made anew, which fails, as the handshake is too long. It must answer 503, and exit on SIGTERM: the other two are a majority.
CONTROL=1 loses packets of over 1,400 bytes, with which the handshake passes."""

import signal

from asking import *


def check(lab):
    source, client = Speaker("198.18.1.1", [V4]), Speaker("198.19.1.1", [V4])

    def churn():
        for version in range(100_000):
            source.send(source.announcement([route(V4, "16.0.0.0/24")], attribute(0xC0, 200, version.to_bytes(4, "big") * 500)))
            time.sleep(0.05)

    whole(lab)
    background(churn)
    node = (number(cluster(lab)["leader"]) + 1) % 3
    lab.fault("mtu", 1400 if CONTROL else 576, node, "port=nodes")
    assert until(lab.depositions, 15)
    time.sleep(12)
    found = []
    for path in ["/ready", "/v1/cluster", "/v1/routes?prefix=16.0.0.0/24"]:
        status, body = get(lab, node, path, 8)
        say(path, status, body[:100])
        found += [f"n{node} gave no answer to {path} in 8 s"] * (status == 0)
    os.kill(int(lab.pids()[node]), signal.SIGTERM)
    if not until(lambda: node not in lab.pids(), 30):
        found.append(f"n{node} is out of service and holds nothing, but still runs 30 s after SIGTERM")
    print(*lab.log("out of service|stop|drained"), sep="\n")
    return found + [f"the session of {it.address} ended: {it.ended}" for it in (source, client) if it.ended]


run_lab(check, config(), flags=["--threads", 1], seconds=119)
