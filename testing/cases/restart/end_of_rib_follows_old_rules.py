#!/usr/bin/env python3
"""Three new clients read more slowly than a feed changes its 6,000 routes. Their export policy refuses 200 further routes, whose attributes change 20 times a second.
When the first client is halfway through its first table, a `config apply` lets those routes through. No node fails.

An End-of-RIB that comes over 10 s after that change must follow all 200 routes. CONTROL=1 applies the change before the clients connect."""

from operating import *

KEYS = [(V4, bytes([24]) + (0x100000 + 997 * n).to_bytes(3, "big")) for n in range(6000)]
HOT = [(V4, bytes([24]) + (0x900000 + 5300 * n).to_bytes(3, "big")) for n in range(200)]
POLICY = '[policy.out]\ndefault = "accept"\n[[policy.out.term]]\nmatch = { community = ["64999:1"] }\nthen = { action = "reject" }\n'


class Client(Speaker):
    at_end = None

    def _take(self, body):
        super()._take(body)
        if self.ends_of_rib and not self.at_end:
            self.at_end = time.monotonic(), sum(key not in self.table for key in HOT)


def check(lab):
    feed, version, padding = Speaker("198.19.0.1", [V4], hold=60), [0], attribute(0xC0, 200, bytes(600))

    def change(keys, more=b""):
        version[0] += 1
        return feed.announcement(keys, more + attribute(0xC0, 32, struct.pack("!III", 65000, 0, version[0])) + padding)

    def churn(draw=random.Random(1)):
        while feed.send(change(HOT, attribute(0xC0, 8, struct.pack("!HH", 64999, 1))) + b"".join(change([it]) for it in draw.sample(KEYS, 40))):
            time.sleep(0.05)

    let_through = lambda: apply(lab, edited(lab, lambda text: text.replace("64999:1", "64999:2")))
    feed.send(b"".join(change([it]) for it in KEYS))
    background(churn)
    CONTROL and let_through()
    time.sleep(2)
    clients = [Client(f"198.19.0.{n}", [V4], hold=60, buffer=32 << 10) for n in (11, 12, 13)]
    for it, rate in zip(clients, (220_000, 200_000, 180_000)):
        it.rate = rate
    if not CONTROL:
        assert wait_for(lambda: len(clients[0].table) > len(KEYS) // 2, 60), "no table"
        let_through()
    changed = time.monotonic()
    assert wait_for(lambda: all(it.at_end for it in clients), 100), "no End-of-RIB"
    assert not any(it.ended for it in (feed, *clients)) and not lab.depositions()
    ends = [(it.address, it.at_end[0] - changed, it.at_end[1]) for it in clients]
    say(ends)
    return [f"{address} got End-of-RIB {after:.0f} s after the change, without {missing} of the routes" for address, after, missing in ends if missing and after > 10]


run_lab(check, both_versions('export = "out"', rest=POLICY, hold=60), seconds=200)
