#!/usr/bin/env python3
"""Four new clients read more slowly than a feed changes its 12,000 routes, and one more route flaps 50 times a second. Every 12 s (GAP) a `config apply`
changes their export policy in a term that matches no route. No node fails.

Each client must get its End-of-RIB, and the route that flaps, within 90 s (WAIT). CONTROL=1 leaves the changes out."""

from operating import *

FLAPPER, *KEYS = [(V4, bytes([24]) + (0x100000 + 53 * n).to_bytes(3, "big")) for n in range(12_001)]
POLICY = '[policy.out]\ndefault = "accept"\n[[policy.out.term]]\nmatch = { community = ["64999:1"] }\nthen = { action = "reject" }\n'
GAP, WAIT = float(ENV("GAP", 12)), int(ENV("WAIT", 90))


def check(lab):
    feed, version, flaps, ends = Speaker("198.19.0.1", [V4], hold=60), [0], {}, {}

    def change(key):
        version[0] += 1
        return feed.announcement([key], attribute(0xC0, 32, struct.pack("!III", 65000, 0, version[0])))

    def seen(peer, key, _, found):
        if key == FLAPPER:
            flaps.setdefault(peer.address, []).append(round(time.monotonic() - began))

    def churn(draw=random.Random(1)):
        while feed.send(change(FLAPPER) + b"".join(change(draw.choice(KEYS)) for _ in range(60))):
            time.sleep(0.02)

    def edit():
        for n in range(2, 1000):
            time.sleep(GAP)
            apply(lab, edited(lab, lambda text: text.replace("64999:1", f"64999:{n}")))

    feed.send(b"".join(map(change, KEYS)))
    background(churn)
    time.sleep(1)
    began, clients = time.monotonic(), []
    for n, rate in enumerate((50_000, 65_000, 80_000, 110_000)):
        clients.append(Speaker(f"198.19.0.{9 + n}", [V4], hold=60, seen=seen, buffer=16384))
        clients[-1].rate = rate
    if not CONTROL:
        background(edit)
    while time.monotonic() < began + WAIT:
        time.sleep(0.2)
        for it in clients:
            if it.ends_of_rib:
                ends.setdefault(it.address, round(time.monotonic() - began))
    for it in clients:
        say(f"{it.rate} B/s: {len(it.table)} routes, {it.updates} UPDATEs, End-of-RIB at {ends.get(it.address)} s, the flapping route at {flaps.get(it.address)}")
    assert not any(it.ended for it in (feed, *clients)) and not lab.depositions()
    starved = [it for it in clients if it.address not in ends or it.address not in flaps]
    return [f"after {WAIT} s, {len(starved)} of {len(clients)} clients lack End-of-RIB or the route that flaps"] * bool(starved)


run_lab(check, both_versions('export = "out"', rest=POLICY, hold=60), seconds=WAIT + 60)
