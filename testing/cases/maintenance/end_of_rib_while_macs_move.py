#!/usr/bin/env python3
"""Restarting clients read a first table more slowly than MACs move. End-of-RIB must come, with a route to every MAC, and no gap may follow.

STEPS lists what happens in each round while they read: none, policy (each second), once (one new policy), kill, handover or drain. CONTROL=1 is only `none`.
With STRATUS_SECOND_BIN that program speaks first."""

from pathlib import Path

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
from upgrade import begin_with, pair_of
from wiring import LIBC, main

ENV = os.environ.get
MACS, PAD, BURST = int(ENV("MACS", "2000")), int(ENV("PAD", "300")), int(ENV("BURST", "40"))
STEPS = ["none"] if CONTROL else ENV("STEPS", "none policy kill handover handover").split()
if OLD := ENV("STRATUS_SECOND_BIN"):
    begin_with(os.path.abspath(OLD))
POLICY = '[policy.out]\ndefault = "accept"\nterm = [{ then.add_community = ["3:0"] }]\n'


class Client(Speaker):
    def __init__(self, address, rate=0, **options):
        self.macs, self.missing, self.first_rate, self.gaps, self.began = {}, None, rate, 0, time.monotonic()
        super().__init__(address, (EVPN,), hold=30, **options)

    def _take(self, body):
        self.rate = self.first_rate
        for key, path_id, found in read_update(body, ()):
            if path_id is None:
                self.took = round(time.monotonic() - self.began, 1)
                self.missing = sum(not self.macs.get(mac) for mac in range(MACS))
                continue
            routes = self.macs.setdefault(int.from_bytes(key[1][25:29], "big"), set())
            self.gaps += not found and routes == {key} and self.missing is not None
            routes.add(key) if found else routes.discard(key)


def check(net):
    pair = pair_of(net, clients='families = ["evpn"]\ngraceful_restart = true\nexport = "out"', rest=POLICY, deferral_time=1, budget_mib=int(ENV("BUDGET", "1024")))
    pair.start()

    def client(address, *more, **options):
        home = next(host for block, host in net.homes if ipaddress.ip_address(address) in block)
        with open("/proc/thread-self/ns/net") as here, open(f"/run/netns/{home}") as there:
            LIBC.setns(there.fileno(), 0)
            try:
                return Client(address, *more, **options)
            finally:
                LIBC.setns(here.fileno(), 0)

    pes, draw, moving = [client(f"198.19.0.{i + 1}") for i in range(3)], random.Random(1), [True]
    for it in pes:
        it._take = lambda _: None

    def announce(mac, pe):
        found = A(hop=pes[pe].id, lp=100, label=16 + mac, ext=(rt(1 + pe),), large=((65000, mac, 0),), other=bytes(PAD))
        pes[pe].send(announcement([mac_key(mac, pe)], None, found))

    place = [mac % 3 for mac in range(MACS)]
    for mac, pe in enumerate(place):
        announce(mac, pe)

    def move():
        while moving:
            moves = [(mac, place[mac], (place[mac] + draw.choice([1, 2])) % 3) for mac in draw.sample(range(MACS), BURST)]
            for mac, _, new in moves:
                announce(mac, new)
            wait_for(lambda: all(it.acknowledged() for it in pes), 30)
            for mac, old, new in moves:
                pes[old].send(withdrawal(EVPN, write_nlri(mac_key(mac, old), None, None)))
                place[mac] = new
            time.sleep(0.05)

    time.sleep(3)
    background(move)
    found, clients, serial = [], [], 0
    for step in STEPS:
        for it in clients:
            it.hang_up(True)
        time.sleep(0.5)
        clients = [client(f"198.19.1.{i + 1}", MACS * (50 + 35 * i), restart=120, buffer=16384) for i in range(4)]
        for it in clients:
            it.end_of_rib(EVPN)
        time.sleep(1.5)
        deadline, is_first = time.monotonic() + 60, True
        if step == "kill":
            node = int(json.loads(pair.old.do("--json", "show", "peer", clients[0].address)[1])["owner"][1:])
            pair.old.kill(node)
            pair.old.start(node)
        elif step == "handover":
            found += pair.hand_over()
        elif step == "drain":
            began = time.monotonic()
            status, text = pair.old.do("peer", "drain", pes[0].address, "--timeout", "50s", seconds=70)
            say(f"the drain ended with status {status} after {time.monotonic() - began:.0f} s")
            found += [text.splitlines()[-1]] * bool(status)
            pair.old.do("peer", "undrain", pes[0].address)
        while any(it.missing is None for it in clients) and time.monotonic() < deadline:
            time.sleep(1)
            if step == "policy" or step == "once" and is_first:
                serial, is_first = serial + 1, False
                for side in pair.old, pair.new:
                    text = Path(side.file).read_text()
                    Path(side.file).write_text(text.replace(f'"3:{serial - 1}"', f'"3:{serial}"'))
                status, text = pair.old.do("config", "apply", "--force", pair.old.file)
                assert not status, text
        time.sleep(4)
        pair.old.settle()
        story = [(getattr(it, "took", None), it.missing, it.gaps, it.ended) for it in clients]
        say(step, "(seconds to End-of-RIB, missing then, later gaps, end):", story)
        found += [f"{step}: {story}"] * any(it[1:] != (0, 0, None) for it in story)
    moving.clear()
    return found + [it.ended for it in pes if it.ended] + net.log("panicked")[:1]


main(check, 300)
