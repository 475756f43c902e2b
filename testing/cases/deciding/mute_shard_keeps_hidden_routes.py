#!/usr/bin/env python3
"""One `config apply` gives the feeds' routes another LOCAL_PREF. Just afterwards one more feed connects and sends its table, while another changes its routes.
A third peer replaces its own routes, which nobody else has, by ones with NO_ADVERTISE, ten in a second, and it is timed how long a client keeps each.
A plain withdrawal is timed beside each. This fails if a hidden route is kept for over a second longer than any plain withdrawal takes.

CONTROL=1 has the further feed connect before the change, and send its table at the same moment."""

from common import *

ENV = os.environ.get
CONTROL, PREFIXES, PROBES, NO_ADVERTISE = ENV("CONTROL"), int(ENV("PREFIXES", 1_100_000)), 40, attribute(0xC0, 8, b"\xff\xff\xff\x02")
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
    feeds, source, client = [Peer(f"198.19.8.{n}") for n in (1, 2)], Peer("198.19.0.2"), Peer("198.19.0.1")
    names = [bytes([24, 32 + n % 90, n // 90 % 256, n // 23_040]) for n in range(PREFIXES)]
    table = lambda it, last: [update(it.attributes(path=[64500, last + at]), b"".join(names[at : at + 7])) for at in range(0, PREFIXES, 7)]
    for feed in feeds:
        feed.send(b"".join(table(feed, 100_000)))
    for n in range(PROBES):
        source.send(update(source.attributes(), nlri(f"16.{n}.0.0/24") + nlri(f"17.{n}.0.0/24")))
    assert wait_for(lambda: time.sleep(0.2) or lab.ask("show", "cluster")["paths"] == 2 * PREFIXES + 2 * PROBES, 60)
    late, routes, changes = CONTROL and Peer("198.19.8.3"), b"".join(table(feeds[1], 100_000)), table(feeds[0], 200_000)[:3000]
    time.sleep(2)
    with open(f"{lab.files}/next.toml", "w") as file:
        file.write(lab.ask("config", "show")["text"].replace("local_pref = 110", "local_pref = 120"))
    assert lab.ask("config", "apply", "--force", file.name)["applied"]
    late = late or Peer("198.19.8.3")
    background(late.send, routes)
    background(lambda: [(feeds[0].send(b"".join(changes[at : at + 5])), time.sleep(0.01)) for at in range(0, len(changes), 5)])
    times, watchers = {16: {}, 17: {}}, []

    def watch(first, n, start):
        key = nlri(f"{first}.{n}.0.0/24")
        while key in client.routes and time.monotonic() < start + 40:
            time.sleep(0.02)
        times[first][n] = round(1000 * (time.monotonic() - start))

    for n in range(PROBES):
        source.send(update(source.attributes(NO_ADVERTISE), nlri(f"16.{n}.0.0/24"), nlri(f"17.{n}.0.0/24")))
        watchers += [background(watch, first, n, time.monotonic()) for first in times]
        time.sleep(0.1)
    [it.join() for it in watchers]
    hidden, plain = [[it[n] for n in range(PROBES)] for it in times.values()]
    print("ms for hidden routes:", hidden, "\nand for plain withdrawals:", plain)
    assert not any(it.ended for it in (*feeds, late, source, client)) and not lab.depositions()
    return [f"a client kept a hidden route for {max(hidden)} ms, and no plain withdrawal took over {max(plain)}"] * (max(hidden) > 1000 + max(plain))


run(check, config('export = "watched"', rest=REST), seconds=150)
