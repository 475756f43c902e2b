#!/usr/bin/env python3
"""Eight new clients read more slowly than a feed changes its 6,000 routes. They are not sent 200 further routes, whose attributes change 20 times a second.
When the first client is halfway through its first table, one `config apply` lets those routes through, and returns once every prefix follows it. No node fails.
The table also has a million routes that export refuses (OTHERS), so the change takes a while to go through it.

FORM=rename: import marks those routes with a community that export does not accept. The change renames the community on both sides, and export accepts it.
FORM=location: their best path has NO_ADVERTISE. The change moves the clients' group to a new location, from which another path is the best.
FORM=paths: the clients take the best path by ADD-PATH, which has NO_ADVERTISE. The change raises `add_path.send` to 2.

An End-of-RIB that comes over 10 s after that change must follow all 200 routes. CONTROL=1 applies the change before the clients connect."""

from operating import *

KEYS = [(V4, bytes([24]) + (0x100000 + 997 * n).to_bytes(3, "big")) for n in range(6000)]
HOT = [(V4, bytes([24]) + (0x900000 + 5300 * n).to_bytes(3, "big")) for n in range(200)]
OURS = set(KEYS + HOT)
FORM = ENV("FORM", "rename")
RULES = """[policy.in]
default = "accept"
[[policy.in.term]]
match = { community = ["64999:1"] }
then = { add_community = ["100:1"] }
[policy.out]
[[policy.out.term]]
match = { community = ["64999:7", "100:9"] }
then = { action = "accept" }
[igp]
costs = { "198.19.0.1/32" = 10, "198.19.0.2/32" = 20 }
"""
PARIS = '[igp.location.paris]\ncosts = { "198.19.0.1/32" = 20, "198.19.0.2/32" = 10 }\n'
CHANGES = dict(
    rename=lambda text: text.replace("100:1", "100:2").replace("100:9", "100:2"),
    location=lambda text: text.replace("[igp]", PARIS + "[igp]").replace('export = "out"', 'export = "out"\nlocation = "paris"'),
    paths=lambda text: text.replace("send = 1", "send = 2"),
)
communities = lambda *all: attribute(0xC0, 8, b"".join(struct.pack("!I", it) for it in all))
PLAIN, MARKED, NO_ADVERTISE = 64999 << 16 | 7, 64999 << 16 | 1, 0xFFFFFF02
os.environ["STRATUS_NO_WAIT"] = "0"


class Client(Speaker):
    at_end = None

    def _take(self, body):
        super()._take(body)
        if self.ends_of_rib and not self.at_end:
            self.at_end = time.monotonic(), sum(key not in self.table for key in HOT)


def check(lab):
    feed, version, padding = Speaker("198.19.0.1", [V4], hold=60), [0], attribute(0xC0, 200, bytes(600))

    def change(keys, more=communities(PLAIN), feed=feed):
        version[0] += 1
        return feed.announcement(keys, more + attribute(0xC0, 32, struct.pack("!III", 65000, 0, version[0])) + padding)

    def churn(draw=random.Random(1)):
        hidden = communities(MARKED if FORM == "rename" else NO_ADVERTISE)
        while feed.send(change(HOT, hidden) + b"".join(change([it]) for it in draw.sample(KEYS, 40))):
            FORM == "rename" or second.send(change(HOT, feed=second))
            time.sleep(0.05)

    second = Speaker("198.19.0.2", [V4], hold=60)
    let_through = lambda: apply(lab, edited(lab, CHANGES[FORM]))
    feed.send(b"".join(change([it]) for it in KEYS))
    others = many(int(ENV("OTHERS", 1_000_000)), first=100)
    others = [it for it in others if it not in OURS]
    feed.send(b"".join(feed.announcement(others[n : n + 20], tag(n // 20)) for n in range(0, len(others), 20)))
    wait_for(feed.acknowledged, 30)
    background(churn)
    CONTROL and let_through()
    time.sleep(2)
    clients = [Client(f"198.19.0.{n}", [V4], hold=60, buffer=32 << 10, add_path=int(FORM == "paths")) for n in range(11, 19)]
    for it, rate in zip(clients, range(220_000, 0, -5_000)):
        it.rate = rate
    if not CONTROL:
        assert wait_for(lambda: len(clients[0].table) > len(KEYS) // 2, 60), "no table"
        began = time.monotonic()
        let_through()
        say(f"the change took {time.monotonic() - began:.1f} s")
    changed = time.monotonic()
    assert wait_for(lambda: all(it.at_end for it in clients), 100), "no End-of-RIB"
    assert not any(it.ended for it in (feed, *clients)) and not lab.depositions()
    ends = [(it.address, round(it.at_end[0] - changed), it.at_end[1]) for it in clients]
    say(ends)
    prompt = Speaker("198.19.0.30", [V4], hold=60, add_path=int(FORM == "paths"))
    assert wait_for(lambda: all(key in prompt.table for key in HOT), 20), "the new rules do not let them through"
    return [f"{address} got End-of-RIB {after:.0f} s after the change, without {missing} of the routes" for address, after, missing in ends if missing and after > 10]


run_lab(check, both_versions('import = "in"\nexport = "out"\nadd_path.send = 1', rest=RULES, hold=60), seconds=200)
