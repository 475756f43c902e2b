#!/usr/bin/env python3
"""Four new clients with path ids take a table of 3,000 prefixes (ROUTES) with two paths each, and read more slowly than those change. Every 2 s (GAP) a `config apply`
hides another quarter of the table, and lets the last one through again. No node fails.

Each client must get its End-of-RIB within 180 s (WAIT). CONTROL=1 has the changes edit that quarter, and hide nothing."""

from operating import *

ROUTES, GAP, WAIT = int(ENV("ROUTES", 3000)), float(ENV("GAP", 2)), int(ENV("WAIT", 180))
KEYS = [(V4, bytes([24]) + (0x100000 + 997 * n).to_bytes(3, "big")) for n in range(ROUTES)]
THEN = 'med = 10, action = "accept"' if CONTROL else 'action = "reject"'
POLICY = f'[policy.out]\ndefault = "accept"\n[[policy.out.term]]\nmatch = {{ community = ["64999:0"] }}\nthen = {{ {THEN} }}\n'


class Client(Speaker):
    has_end = False

    def _take(self, body):
        self.has_end |= len(body) == 4


def check(lab):
    feeds, version = [Speaker(f"198.19.0.{1 + n}", [V4], hold=60) for n in range(2)], [0]

    def change(feed, numbers):
        version[0] += 1
        more = lambda n: attribute(0xC0, 8, struct.pack("!HH", 64999, n % 4)) + attribute(0xC0, 32, struct.pack("!III", 65000, n, version[0]))
        return feed.send(b"".join(feed.announcement([KEYS[n]], more(n) + attribute(0xC0, 200, bytes(200))) for n in numbers))

    def churn(draw=random.Random(1)):
        while change(draw.choice(feeds), draw.sample(range(ROUTES), 80)):
            time.sleep(0.025)

    for feed in feeds:
        change(feed, range(ROUTES))
    background(churn)
    time.sleep(2)
    clients = [Client(f"198.19.1.{1 + n}", [V4], hold=60, add_path=1, buffer=16 << 10) for n in range(4)]
    for it in clients:
        it.rate = 100_000
    began, changes = time.monotonic(), 0
    while time.monotonic() < began + WAIT and not wait_for(lambda: time.sleep(0.1) or all(it.has_end for it in clients), GAP):
        changes += 1
        apply(lab, edited(lab, lambda text: text.replace("64999:0", f"64999:{changes % 4}")))
    assert not any(it.ended for it in (*feeds, *clients)) and not lab.depositions()
    late = sum(not it.has_end for it in clients)
    say(changes, "changes")
    return [f"after {WAIT} s and {changes} changes, {late} of 4 clients lack End-of-RIB"] * bool(late)


run_lab(check, both_versions('export = "out"\nadd_path.send = 2', rest=POLICY, hold=60), seconds=WAIT + 60)
