#!/usr/bin/env python3
"""`default_originate` as a key of single peers, against a model: `default_route_at_random.py SEED [ROUNDS]`.

The key and the export policy change at random, while the table's own default flaps, clients stall, refresh and
reconnect, and nodes fail. The table has never had a route in the first rounds.
"""

import pathlib
import random
import socket
import struct
import sys
import time

from common import STRATUS, attribute, background, config, wait_for
from speakers import V4, V6, Speaker, route, run_lab, say, settle

DEFAULTS = [(V4, b"\0"), (V6, b"\0")]
OTHERS = [route(V4, f"16.{n}.0.0/16") for n in range(200)]
dice, found = random.Random(int(sys.argv[1])), []


class Client:
    """`keys` has each (last byte of our next hop, export policy) since the round began."""

    def __init__(self, n):
        self.n, self.address, self.keys, self.has_asked = n, f"198.19.1.{n}", [(0, "any")], False
        self.connect()

    def connect(self):
        for _ in range(20):
            try:
                self.bgp = Speaker(self.address, add_path=self.n % 2, buffer=4096, seen=self.seen, refresh=self.n > 4)
                return
            except OSError:
                time.sleep(0.2)

    def seen(self, bgp, key, path, value):
        held = bgp.table.get(key, {})
        if held.get(path) == value and not (value and self.has_asked):
            found.append(f"{self.address} got what it had of {key}: {value}, under {self.keys}")
        elif key in DEFAULTS and not value and len(held) == 1 and all(hop or export == "any" and all(real) for hop, export in self.keys):
            found.append(f"{self.address} lost {key} under {self.keys}")

    def entry(self):
        hop, export = self.keys[-1]
        originate = f'default_originate.next_hops = ["192.0.2.{hop}", "2001:db8:9::{hop}"]\n' * bool(hop)
        return f'[[peer]]\naddress = "{self.address}"\ngroup = "clients"\nexport = "{export}"\n{originate}'

    def wrong(self):
        hop, export = self.keys[-1]
        due = [hop] if hop else [9] * (export == "any" and real[-1])
        held = [[it[3][-1] for it in list(self.bgp.table.get(key, {}).values())] for key in DEFAULTS]
        return self.bgp.ended or held != [due, due] and f"{self.address} holds {held}, and not {due}, under {self.keys}"

    def compare_answers(self, lab):
        hops = [socket.inet_ntoa(it[3]) for it in self.bgp.table.get(DEFAULTS[0], {}).values()]
        listed = lab.on(0, STRATUS, "show", "route", "--to", self.address).stdout
        lines = [it for it in listed.splitlines() if "0.0.0.0/0" in it]
        if len(lines) != len(hops) or any(hop not in line for hop, line in zip(hops, lines)):
            found.append(f"`show route --to {self.address}` has {lines}, and the peer {hops}")

        def said():
            lines = lab.on(0, STRATUS, "show", "peer", self.address).stdout.splitlines()
            return sum(int(it.split()[3]) for it in lines if it.split()[:1] in (["ipv4"], ["ipv6"]))

        if not wait_for(lambda: said() == len(self.bgp.table), 5):
            found.append(f"`show peer {self.address}` counts {said()} of {len(self.bgp.table)}, under {self.keys} {real[-1]}")


real = [False]


def strike(lab, fault, undo, node, after):
    time.sleep(after)
    lab.fault(fault, node)
    time.sleep(1)
    lab.fault(undo, node)


def play(lab, source, clients, flaps):
    fault = dice.choice([("kill", "restart"), ("pause", "resume"), ("drain", "undrain")])
    striker = background(strike, lab, *fault, dice.choice([1, 2]), dice.random() / 2)
    for step in range(24):
        time.sleep(0.03)
        client = dice.choice(clients)
        if step % 8 == 4:
            for it in dice.sample(clients, 4):
                it.keys.append((dice.randrange(3), dice.choice(["any", "any", "none"])))
            file, text = pathlib.Path(lab.files, "changed.toml"), pathlib.Path(lab.files, "stratus.toml").read_text()
            file.write_text(text + "\n" + "".join(it.entry() for it in clients))
            assert any(not lab.on(0, STRATUS, "config", "apply", "--force", str(file)).returncode or time.sleep(0.1) for _ in range(99))
        elif (draw := dice.random()) < 0.2:
            client.bgp.reads = False
        elif draw < 0.27:
            client.has_asked = True
            client.bgp.refresh(V4)
        elif draw < 0.32:
            client.bgp.hang_up(True)
            client.connect()
        elif flaps:
            more = attribute(0xC0, 8, struct.pack("!I", dice.getrandbits(30))) + attribute(0xC0, 200, bytes(999))
            real.append(flaps == "changes" or dice.random() < 0.6)
            for key in DEFAULTS:
                source.send(source.announcement([key], more) if real[-1] else source.withdrawal([key]))
            for n, key in enumerate(dice.sample(OTHERS, 100)):
                source.send(source.announcement([key], more + attribute(0xC0, 201, bytes([n]))))
    striker.join()
    for it in clients:
        it.bgp.reads = True


def check(lab):
    assert settle(lab)
    source, clients = Speaker("198.19.0.9"), [Client(n) for n in range(1, 9)]
    for turn in range(int((sys.argv[2:] or [8])[0])):
        play(lab, source, clients, turn > 2 and dice.choice(["changes", "flaps"]))
        assert settle(lab)
        found.extend(lab.unfinished_change())
        time.sleep(1)
        wait_for(lambda: not any(it.wrong() for it in clients), 30)
        found.extend(filter(None, (it.wrong() for it in clients)))
        for it in clients:
            it.compare_answers(lab)
        for it in clients:
            it.keys, it.has_asked = it.keys[-1:], False
        del real[:-1]
        say("round", turn)
        if found:
            break
    return found[:8] + lab.log("panic")[:3]


run_lab(check, config('add_path.send = "all"', rest='[policy.none]\ndefault = "reject"\n'), seconds=240)
