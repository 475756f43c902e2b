#!/usr/bin/env python3
"""240 new clients (CLIENTS) take a table of 1,000,000 routes (ROUTES), and read more slowly than a feed changes 1,500 further ones. When most are far into
their first table, one `config apply` changes a term of their export policy that matches no route. The input then goes quiet, but for one new route, and all read at full speed.

Every client must have that route and its End-of-RIB within 30 s. CONTROL=1 leaves the change out."""

from operating import *

CLIENTS, ROUTES = int(ENV("CLIENTS", 240)), int(ENV("ROUTES", 1_000_000))
key = lambda n: (V4, bytes([24]) + n.to_bytes(3, "big"))
STEADY, CHURNED, LAST = [key(0x100000 + 5 * n) for n in range(ROUTES)], [key(0x100001 + 3305 * n) for n in range(1500)], key(0x100002)
POLICY = '[policy.out]\ndefault = "accept"\n[[policy.out.term]]\nmatch = { community = ["64999:1"] }\nthen = { action = "reject" }\n'
POLICY += '[[policy.out.term]]\nthen = { med = 10, action = "accept" }\n' * int(ENV("MED", 1))


class Client(Speaker):
    steady, is_slowed, has_last, has_end = 0, True, None, None

    def _take(self, body):
        now = time.monotonic()
        if len(body) == 4:
            self.has_end = now
        elif body[-4:] == LAST[1]:
            self.has_last = now
        elif body[2] << 8 | body[3] <= 600:
            self.steady += len(body)
            if self.is_slowed:
                self.rate = 600_000 if self.steady < 3.6 * ROUTES else 60_000

    def is_far(self):
        return self.steady > 2 * ROUTES and not self.has_end


def check(lab):
    feed, version, padding, is_busy = Speaker("198.19.0.1", [V4], hold=180), [0], attribute(0xC0, 200, bytes(600)), [True]

    def change(key):
        version[0] += 1
        return feed.announcement([key], attribute(0xC0, 32, struct.pack("!III", 65000, 0, version[0])) + padding)

    def churn(draw=random.Random(1)):
        while is_busy[0] and feed.send(b"".join(map(change, draw.sample(CHURNED, 15)))):
            time.sleep(0.05)

    prompt = Client("198.19.0.2", [V4], hold=180)
    prompt.is_slowed = False
    feed.send(b"".join(feed.announcement(STEADY[n : n + 800], tag(n // 800), 3) for n in range(0, ROUTES, 800)) + b"".join(map(change, CHURNED)))
    assert wait_for(lambda: prompt.steady > 4 * ROUTES, 60), "no table"
    churner, clients = background(churn), []
    for n in range(CLIENTS):
        clients.append(Client(f"198.19.{1 + n // 250}.{1 + n % 250}", [V4], hold=180, buffer=32 << 10, patience=20))
    say("connected")
    ready = lambda: sum(it.is_far() for it in clients)
    assert wait_for(lambda: time.sleep(0.1) or ready() > 0.6 * CLIENTS, 100), f"{ready()} are far into their tables, {sum(bool(it.has_end) for it in clients)} have End-of-RIB"
    say(ready(), "clients are far into their tables")
    if not CONTROL:
        apply(lab, edited(lab, lambda text: text.replace("64999:1", "64999:2")))
    is_busy[0] = False
    churner.join()
    for it in clients:
        it.is_slowed, it.rate = False, 0
    feed.send(feed.announcement([LAST], tag(9999)))
    quiet = time.monotonic()
    wait_for(lambda: time.sleep(0.1) or all(it.has_last and it.has_end for it in (prompt, *clients)), 120)
    took = lambda it: max(it.has_last or time.monotonic(), it.has_end or time.monotonic()) - quiet
    times = sorted(map(took, clients))
    say(f"the prompt client was right after {took(prompt):.1f} s, the others after {times[0]:.1f} to {times[-1]:.1f} s, half of them after {times[CLIENTS // 2]:.1f} s")
    assert not any(it.ended for it in (feed, prompt, *clients)) and not lab.depositions()
    late = sum(it > 30 for it in [took(prompt), *times])
    return [f"{late} clients lacked a route or End-of-RIB 30 s after the input went quiet"] * bool(late)


run_lab(check, both_versions('export = "out"', rest=POLICY, hold=180), seconds=330)
