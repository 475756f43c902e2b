#!/usr/bin/env python3
"""P3.4, P4.2: End-of-RIB follows the complete table, and a client gets a moved MAC's new route before it loses the old one.
A client that restarts gracefully drops at End-of-RIB all that it was not sent again.

Three PEs with different route targets pass 2,000 MACs among them, 200 a second. Each new route is acknowledged before the old one is withdrawn,
so every MAC has a saved route at all times. Six clients with graceful restart reconnect, and read their tables at 100 to 350 kB/s. No node fails, and no setting changes.
Expected: at its End-of-RIB each client has been sent a route to every MAC. CONTROL=1 stops the moves while the tables are read."""

from asking import *
from record import (
    EVPN,
    A,
    announcement,
    mac_key,
    read_update,
    rt,
    withdrawal,
    write_nlri,
)

ENV = os.environ.get
MACS, PAD, TARGETS = int(ENV("MACS", 2000)), int(ENV("PAD", 300)), int(ENV("TARGETS", 3))


class Client(Speaker):
    def __init__(self, address, rate=0, **options):
        self.macs, self.missing, self.waits, self.first_rate = {}, None, [], rate
        super().__init__(address, (EVPN,), **options)

    def _take(self, body):
        self.rate = self.first_rate
        for k, path_id, a in read_update(body, ()):
            if path_id is None:
                self.missing, self.marked_at = {mac for mac in range(MACS) if not self.macs.get(mac)}, time.monotonic()
                self.count = len(self.missing)
                continue
            mac = int.from_bytes(k[1][25:29], "big")
            routes = self.macs.setdefault(mac, set())
            routes.add(k) if a else routes.discard(k)
            if a and self.missing and mac in self.missing:
                self.missing.remove(mac), self.waits.append(time.monotonic() - self.marked_at)


def check(lab):
    whole(lab)
    pes, draw, moving = [Client(f"198.19.0.{i + 1}") for i in range(3)], random.Random(1), [True]
    announce = lambda mac, pe: pes[pe].send(announcement([mac_key(mac, pe)], None, A(hop=pes[pe].id, lp=100, label=16 + mac, ext=(rt(1 + pe % TARGETS),), large=((65000, mac, 0),), other=bytes(PAD) or None)))
    place = [mac % 3 for mac in range(MACS)]
    for mac, pe in enumerate(place):
        announce(mac, pe)
    clients = [Client(f"198.19.1.{i + 1}", restart=120) for i in range(6)]
    [it.end_of_rib(EVPN) for it in clients]
    assert until(lambda: all(len(it.macs) == MACS and it.missing is not None for it in clients), 30)

    def move():
        while moving:
            moves = [(mac, place[mac], (place[mac] + draw.choice([1, 2])) % 3) for mac in draw.sample(range(MACS), 10)]
            for mac, _, new in moves:
                announce(mac, new)
            assert wait_for(lambda: all(it.acknowledged() for it in pes), 20)
            for mac, old, new in moves:
                pes[old].send(withdrawal(EVPN, write_nlri(mac_key(mac, old), None, None)))
                place[mac] = new
            time.sleep(0.05)

    mover = background(move)
    time.sleep(2)
    if CONTROL:
        moving.clear(), mover.join(), time.sleep(1)
    [it.hang_up(True) for it in clients]
    time.sleep(0.5)
    clients = [Client(it.address, 100_000 + 50_000 * i, restart=120, buffer=16384) for i, it in enumerate(clients)]
    [it.end_of_rib(EVPN) for it in clients]
    assert until(lambda: all(it.missing is not None for it in clients), 90), "no End-of-RIB"
    until(lambda: not any(it.missing for it in clients), 20)
    moving.clear()
    assert not any(it.ended for it in clients + pes) and not lab.depositions()
    counts, waits = [it.count for it in clients], [wait for it in clients for wait in it.waits]
    say("MACs without a route at End-of-RIB:", counts)
    return [f"at End-of-RIB the clients lacked {min(counts)} to {max(counts)} of {MACS} MACs that always had a saved route, for up to {max(waits):.1f} s"] if any(counts) else []


run_lab(check, config('families = ["evpn"]\ngraceful_restart = true'), 3, seconds=170)
