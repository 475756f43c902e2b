#!/usr/bin/env python3
"""P4.2: a MAC that moves to another RD arrives before the old route's withdrawal, also at a slow client under a new configuration,
unless its missed changes have over 128,000 routes or cannot be queued at once (4 MiB). Here the table is 300 MACs and 30 VPN prefixes, and no node fails.

Three PEs with different route targets pass the MACs and the prefixes among them. Each new route is acknowledged before the old one is withdrawn.
Eight clients with vpnv4 and evpn read 10 to 50 kB/s. Every few seconds an operator changes a community in export policy.
Expected: no client is ever left without a route to a MAC. CONTROL=1 lets the VPN prefixes rest, and CONTROL=2 leaves out the operator."""

from asking import *
from record import (
    EVPN,
    A,
    announcement,
    key,
    mac_key,
    read_update,
    rt,
    withdrawal,
    write_nlri,
)

ENV = os.environ.get
MACS, PREFIXES, PAD = 300, 30, int(ENV("PAD", 300))
key_of = lambda item, pe: mac_key(item, pe) if item < MACS else key(VPN, f"10.{item - MACS}.0.0/24", pe)


class Client(Speaker):
    def __init__(self, address, **options):
        self.macs, self.gaps, self.open, self.moves = {}, [], {}, 0
        super().__init__(address, (VPN, EVPN), **options)

    def _take(self, body):
        for k, path_id, a in read_update(body, ()):
            if path_id is not None and k[0] == EVPN:
                mac, routes = k[1][23:29], self.macs.setdefault(k[1][23:29], set())
                routes.add(k) if a else routes.discard(k)
                self.moves += not a
                if not routes:
                    self.open[mac] = time.monotonic()
                elif mac in self.open:
                    self.gaps.append(time.monotonic() - self.open.pop(mac))


def check(lab):
    whole(lab)
    pes, draw = [Client(f"198.19.0.{i + 1}") for i in range(3)], random.Random(1)
    announce = lambda item, pe: pes[pe].send(announcement([key_of(item, pe)], None, A(hop=pes[pe].id, lp=100, label=16 + item, ext=(rt(1 + pe),), large=((65000, item, 0),), other=bytes(PAD) or None)))
    place = [item % 3 for item in range(MACS + PREFIXES)]
    for item, pe in enumerate(place):
        announce(item, pe)
    time.sleep(1)
    prompt, slow = Client("198.19.1.100"), [Client(f"198.19.1.{i + 1}", buffer=16384) for i in range(8)]
    assert until(lambda: all(len(it.macs) == MACS for it in slow), 10)
    for i, it in enumerate(slow):
        it.rate = 10_000 + 6000 * i
    end, changes = time.monotonic() + int(ENV("RUN_S", 20)), []

    def operate():
        while time.sleep(draw.uniform(1, 3)) or time.monotonic() < end:
            done = cli(lab, 0, "config", "apply", edited(lab, lambda text: text.replace("65000:0", f"65000:{len(changes) + 1}")))
            changes.append(done.returncode)

    ENV("CONTROL") == "2" or background(operate)
    while time.monotonic() < end:
        items = draw.sample(range(MACS), 10) + draw.sample(range(MACS, MACS + PREFIXES), 0 if CONTROL else 2)
        moves = [(item, place[item], (place[item] + draw.choice([1, 2])) % 3) for item in items]
        for item, _, new in moves:
            announce(item, new)
        assert wait_for(lambda: all(it.acknowledged() for it in pes), 20)
        for item, old, new in moves:
            pes[old].send(withdrawal(key_of(item, old)[0], write_nlri(key_of(item, old), None, None)))
            place[item] = new
        time.sleep(0.05)
    for it in slow:
        it.rate = 0
    time.sleep(3)
    assert not any(it.ended for it in slow + pes + [prompt]) and not any(changes) and not lab.depositions()
    say(len(changes), "changes; gaps of each client:", [len(it.gaps) for it in slow + [prompt]])
    gaps = [length for it in slow + [prompt] for length in it.gaps]
    return [f"{len(gaps)} of {sum(it.moves for it in slow)} moves left a slow client with no route to the MAC, for up to {max(gaps):.1f} s"] if gaps else []


POLICY = '[[policy.tag.term]]\nname = "tag"\nthen = { add_community = ["65000:0"], action = "accept" }\n'
run_lab(check, config('families = ["vpnv4", "evpn"]\nexport = "tag"', rest=POLICY), 3, seconds=150)
