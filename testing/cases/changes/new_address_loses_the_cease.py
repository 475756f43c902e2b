#!/usr/bin/env python3
"""Three clients read their tables steadily, at 100 KB/s, and three have nothing to read. The operator changes the service address. All must get a Cease.

CONTROL=1 changes the router id instead. SIX=1 does it over IPv6. RATE is in bytes a second. FLAGS are further flags for the lab."""

from operating import *

RATE, SIX = int(ENV("RATE", 100_000)), ENV("SIX") == "1"
ADDRESSES = '["198.18.0.1", "2001:db8::1"]'
OLD, NEW = ADDRESSES, '["198.18.0.1", "2001:db8::2"]' if SIX else '["198.18.0.2", "2001:db8::1"]'
if CONTROL:
    OLD, NEW = 'router_id = "198.18.0.1"', 'router_id = "198.18.0.2"'


class Slow(Recorder):
    rate = property(lambda self: RATE, lambda self, _: None)


def check(lab):
    feed, keys = Speaker("198.18.1.1", (V4,), hold=90), many(100_000)
    feed.send(b"".join(feed.announcement(keys[n : n + 2], tag(n // 2)) for n in range(0, len(keys), 2)))
    assert wait_for(feed.acknowledged, 30)
    time.sleep(2)
    address = lambda n: f"2001:db8:1::{n}" if SIX else f"198.19.1.{n}"
    idle = [Speaker(address(n), (V6,), hold=90) for n in (1, 2, 3)]
    busy = [Slow(address(n), buffer=32_768, hold=90) for n in (4, 5, 6)]
    time.sleep(1)
    for it in idle + busy:
        assert not it.ended
        # A failed write would end its reading early.
        it.speaks = False
    print(apply(lab, edited(lab, lambda text: text.replace(OLD, NEW))))
    since = time.monotonic()
    wait_for(lambda: all(it.ended for it in idle + busy), 60)
    for it in idle + busy:
        say(it.address, f"after {(it.ended_at or time.monotonic()) - since:.1f} s: {it.ended}")
    print(*lab.log(f"session ended.*{address(4)}"), sep="\n")
    lacking = [it.address for it in idle + busy if not it.notification]
    return [f"peers that never stopped reading got no Cease: {lacking}"] * bool(lacking)


run_lab(check, both_versions(hold=90), flags=ENV("FLAGS", "").split(), seconds=150)
