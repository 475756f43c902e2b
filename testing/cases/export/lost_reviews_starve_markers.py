#!/usr/bin/env python3
"""60 new clients (CLIENTS) take a table of 1,000,000 routes (ROUTES), and read more slowly than a feed changes 500 further ones. Every 3 s (GAP) a `config apply`
changes a term of their export policy that matches no route. No node fails.

Each client must get its End-of-RIB within 420 s (WAIT). CONTROL=1 leaves the changes out."""

from operating import *

CLIENTS, ROUTES = int(ENV("CLIENTS", 60)), int(ENV("ROUTES", 1_000_000))
GAP, WAIT = float(ENV("GAP", 3)), int(ENV("WAIT", 420))
key = lambda n: (V4, bytes([24]) + n.to_bytes(3, "big"))
STEADY, CHURNED = [key(0x100000 + 5 * n) for n in range(ROUTES)], [key(0x100001 + 9915 * n) for n in range(500)]
POLICY = '[policy.out]\ndefault = "accept"\n[[policy.out.term]]\nmatch = { community = ["64999:1"] }\nthen = { action = "reject" }\n'
POLICY += '[[policy.out.term]]\nthen = { med = 10, action = "accept" }\n' * int(ENV("MED", 1))


class Client(Speaker):
    steady, is_slowed, has_end = 0, True, False

    def _take(self, body):
        self.has_end |= len(body) == 4
        self.steady += len(body) * (body[2] << 8 | body[3] < 2000)
        if self.is_slowed:
            self.rate = 600_000 if self.steady < 3.6 * ROUTES else 200_000


def check(lab):
    feed, version, padding = Speaker("198.19.0.1", [V4], hold=180), [0], attribute(0xC0, 200, bytes(2000))

    def change(key):
        version[0] += 1
        return feed.announcement([key], attribute(0xC0, 32, struct.pack("!III", 65000, 0, version[0])) + padding)

    def churn(draw=random.Random(1)):
        while feed.send(b"".join(map(change, draw.sample(CHURNED, 15)))):
            time.sleep(0.05)

    prompt = Client("198.19.0.2", [V4], hold=180)
    prompt.is_slowed = False
    feed.send(b"".join(feed.announcement(STEADY[n : n + 800], tag(n // 800), 3) for n in range(0, ROUTES, 800)) + b"".join(map(change, CHURNED)))
    assert wait_for(lambda: prompt.steady > 4 * ROUTES, 60), "no table"
    clients = []
    background(churn)
    for n in range(CLIENTS):
        clients.append(Client(f"198.19.{1 + n // 250}.{1 + n % 250}", [V4], hold=180, buffer=32 << 10, patience=20))
    began, changes = time.monotonic(), 0
    while time.monotonic() < began + WAIT and not wait_for(lambda: time.sleep(0.1) or all(it.has_end for it in clients), GAP):
        if not CONTROL:
            changes += 1
            apply(lab, edited(lab, lambda text: text.replace("64999:1", f"64999:{1 + changes}")))
        say(sum(bool(it.has_end) for it in clients), "clients have End-of-RIB")
    assert not any(it.ended for it in (feed, prompt, *clients)) and not lab.depositions()
    late = sum(not it.has_end for it in clients)
    return [f"after {WAIT} s and {changes} changes, {late} of {CLIENTS} clients lack End-of-RIB"] * bool(late)


run_lab(check, both_versions('export = "out"', rest=POLICY, hold=180), seconds=WAIT + 120)
