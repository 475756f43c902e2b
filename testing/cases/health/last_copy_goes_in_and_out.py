#!/usr/bin/env python3
"""Once its 10 s are over, the holder of a last copy is taken out and admitted again several times a second.

Five nodes. n1 and n2 crash, which leaves n0 and n3 each with the last copy of a large feed. The link between those two is cut,
and n4's is narrow, so new copies take over a minute. A node that keeps failing must be damped: 0.3 s, and twice as long each time.
That allows eight returns in the first minute. CONTROL=1 has small feeds, which are soon copied."""

from asking import *

ROUTES = 10 if CONTROL else 25_000


def check(lab):
    whole(lab)
    hosts = {}
    for host in range(1, 30):
        probe = Speaker(address := f"198.19.1.{host}", hold=90)
        shown = lab.ask("show", "peer", address)
        hosts.setdefault(tuple(sorted(map(number, [shown["owner"], *shown["standbys"]]))), []).append(address)
        probe.hang_up()
    time.sleep(3)
    for copies in (0, 1, 2), (1, 2, 3):
        feed = Speaker(hosts[copies][0], [V4], hold=90)
        # These have looped, so only the session's copies hold them.
        looped = attribute(0x80, 9, socket.inet_aton(SERVICE))
        for n in range(ROUTES):
            key = (V4, bytes([32, 30, 0]) + n.to_bytes(2, "big"))
            feed.send(feed.announcement([key], looped + attribute(0xC0, 200, n.to_bytes(4, "big") * 950)))
        assert until(feed.acknowledged, 60)
    load = Load([hosts[0, 3, 4][1], hosts[0, 1, 4][1]], [hosts[2, 3, 4][1]], families=(V4,), prefixes=200, rate=30, hold=90)
    assert not load.verdict()
    whole(lab)
    load.start()
    lab.fault("throttle", 20, 4, "port=nodes", "way=in")
    time.sleep(1)
    pids = lab.pids()
    lab.fault("lose", 100, 0, "port=nodes", "way=both", "with=3")
    for node in 1, 2:
        os.kill(int(pids[node]), 9)
    for _ in range(8):
        time.sleep(4)
        say(f"{len(lab.depositions())} times taken out; the client has {load.wrong(load.listeners[0])} of 200 prefixes wrong")
    names = [re.search(r'node="(\w+)"', it)[1] for it in lab.depositions()]
    print(*lab.log("out of service|giving up")[:8], sep="\n")
    return [f"{it} was taken out of service {names.count(it)} times in 32 s" for it in set(names) if names.count(it) > 10]


run_lab(check, both_versions(hold=90), nodes=5, flags=["--threads", 1], seconds=119)
