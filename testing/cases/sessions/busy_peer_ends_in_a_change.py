#!/usr/bin/env python3
"""One `config apply` gives a full feed's routes another LOCAL_PREF, and lowers `max_prefixes` for a second peer, which is flooding
its own few prefixes, and so ends its session. A third peer withdraws prefixes that only it has ever had, ten in a second, and it is timed how long
a client keeps each. Announcements are timed beside them. This fails if a withdrawal takes over a second longer than any announcement.

HOW=disable ends the second peer by `peer disable`, just after an `apply --no-wait`. CONTROL=1 leaves it its session."""

from common import *

ENV = os.environ.get
CONTROL, HOW, PREFIXES, PROBES = ENV("CONTROL"), ENV("HOW", "limit"), int(ENV("PREFIXES", 1_100_000)), 40
REST = """
[[policy.watched.term]]
match = { prefix = ["16.0.0.0/7 le 24"] }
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
    feeds = [Peer(f"198.19.8.{n + 1}") for n in range(int(ENV("FEEDS", 3)))]
    busy, source, client = Peer("198.18.1.1"), Peer("198.19.0.2"), Peer("198.19.0.1")
    names = [bytes([24, 32 + n % 90, n // 90 % 256, n // 23_040]) for n in range(PREFIXES)]
    for feed in feeds:
        feed.send(b"".join(update(feed.attributes(path=[64500, 100_000 + at]), b"".join(names[at : at + 7])) for at in range(0, PREFIXES, 7)))
    for n in range(PROBES):
        source.announce(f"16.{n}.0.0/24")
    assert wait_for(lambda: time.sleep(0.2) or lab.ask("show", "cluster")["paths"] == len(feeds) * PREFIXES + PROBES, 60)
    time.sleep(2)
    assert len(client.routes) == PROBES
    with open(f"{lab.files}/next.toml", "w") as file:
        text = lab.ask("config", "show")["text"].replace("local_pref = 110", "local_pref = 120")
        file.write(text if CONTROL or HOW != "limit" else text.replace("max_prefixes = 9000", "max_prefixes = 10"))
    own, quiet = b"".join(bytes([24, 200, n >> 8, n & 255]) for n in range(500)), threading.Event()
    burst = b"".join(update(busy.attributes(attribute(0x80, 4, struct.pack("!I", n))), own) for n in range(50))

    def flood():
        while not quiet.is_set() and busy.send(burst):
            time.sleep(float(ENV("PAUSE", 0)))

    background(flood), time.sleep(1)
    assert lab.ask("config", "apply", "--force", file.name)["applied"]
    if HOW == "disable" and not CONTROL:
        background(lab.on, 0, STRATUS, "peer", "disable", busy.address)
    assert CONTROL or wait_for(lambda: busy.ended, 5)
    quiet.set()
    gone, come, watchers = {}, {}, []

    def watch(times, n, condition, start):
        while not condition() and time.monotonic() < start + 40:
            time.sleep(0.02)
        times[n] = round(1000 * (time.monotonic() - start))

    for n in range(PROBES):
        source.send(update(source.attributes(), nlri(f"17.{n}.0.0/24"), nlri(f"16.{n}.0.0/24")))
        watchers.append(background(watch, gone, n, lambda it=nlri(f"16.{n}.0.0/24"): it not in client.routes, time.monotonic()))
        watchers.append(background(watch, come, n, lambda it=nlri(f"17.{n}.0.0/24"): it in client.routes, time.monotonic()))
        time.sleep(0.1)
    [it.join() for it in watchers]
    print("ms for withdrawals:", [gone[n] for n in range(PROBES)], "\nand for announcements:", [come[n] for n in range(PROBES)])
    assert not any(it.ended for it in (*feeds, source, client)) and not lab.depositions()
    longest, usual = max(gone.values()), max(come.values())
    return [f"a client kept a withdrawn route for {longest} ms, and no announcement took over {usual}"] * (longest > 1000 + usual)


run(check, config('export = "watched"', "max_prefixes = 9000", REST), seconds=150)
