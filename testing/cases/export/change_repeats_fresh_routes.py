#!/usr/bin/env python3
"""One `config apply` gives a feed's routes another LOCAL_PREF. Meanwhile a source of another group, which the change does not concern,
changes each of its 40,000 prefixes once, 8,000 in a second: nine in ten get a MED, and the tenth NO_ADVERTISE.
Three clients that keep up are sent only the source's prefixes.
None may be sent an announcement that changes nothing. There is no fault.

CONTROL=1 leaves the change out."""

from asking import *

ENV = os.environ.get
PREFIXES, PROBES = int(ENV("PREFIXES", 700_000)), 40_000
MED, HIDE = attribute(0x80, 4, struct.pack("!I", 7)), attribute(0xC0, 8, b"\xff\xff\xff\x02")
REST = """
[[policy.watched.term]]
match = { prefix = ["16.0.0.0/8 le 24"] }
then = { action = "accept" }

[[policy.from-feed.term]]
match = { prefix = ["16.0.0.0/8 le 24"] }
then = { action = "accept" }

[[policy.from-feed.term]]
then = { local_pref = 110, action = "accept" }

[group.feeds]
role = "client"
import = "from-feed"
export = "watched"

[[peer]]
address = "198.19.8.0/24"
group = "feeds"
"""


def check(lab):
    repeats = []
    seen = lambda peer, key, _, found: found and peer.table.get(key, {}).get(0) == found and repeats.append(peer.address)
    feed, source = Peer("198.19.8.1"), Speaker("198.19.0.2", [V4])
    clients = [Speaker(f"198.19.0.{n}", [V4], seen=seen) for n in (3, 4, 5)]
    names = [bytes([24, 32 + n % 90, n // 90 % 256, n // 23_040]) for n in range(PREFIXES)]
    feed.send(b"".join(update(feed.attributes(path=[64500, 100_000 + at]), b"".join(names[at : at + 3])) for at in range(0, PREFIXES, 3)))
    keys = [(V4, bytes([24, 16, n % 256, n // 256])) for n in range(PROBES)]
    everywhere = lambda peer, length: b"".join(peer.announcement(keys[at : at + 500], length=length) for at in range(0, PROBES, 500))
    source.send(everywhere(source, 1))
    assert until(lambda: lab.ask("show", "cluster")["paths"] == PREFIXES + PROBES, 60)
    time.sleep(1.5)
    if not CONTROL:
        assert cli(lab, 0, "config", "apply", "--force", edited(lab, lambda it: it.replace("local_pref = 110", "local_pref = 120"))).returncode == 0
    for at in range(0, PROBES, 10):
        source.send(source.announcement(keys[at : at + 9], MED, 1) + source.announcement([keys[at + 9]], HIDE, 1))
        time.sleep(0.001)
    time.sleep(3)
    assert all(len(it.table) == PROBES * 9 // 10 and all(4 in one[0] for one in it.table.values()) for it in clients) and not lab.depositions()
    assert not any(it.ended for it in (feed, source, *clients))
    counts = [repeats.count(it.address) for it in clients]
    return [f"the clients were sent {counts} announcements that changed nothing"] * bool(repeats)


run_lab(check, config('export = "watched"', rest=REST), seconds=120)
