#!/usr/bin/env python3
"""After a hand-over between two releases, each peer holds the routes that the new cluster would originate for it.

STRATUS_BIN or STRATUS_SECOND_BIN may name release 0.2.0, which sends the default route to its own next hop too, and never with
ONLY_TO_CUSTOMER. The listings must match the wire, and removing the key must then withdraw the route from exactly those who hold it.

Promises: U3, A6, B1. Without either variable the hand-over must send nothing.
"""

import json
import os
import subprocess
import time

from common import LAB, config, wait_for
from families import Router
from speakers import V4, run_lab, settle

KEY = 'default_originate.next_hops = ["198.19.0.1"]\n'
PROGRAM = os.environ.setdefault("STRATUS_SECOND_BIN", os.path.join(os.path.dirname(LAB), "stratus"))


def check(lab):
    def ask(*words):
        return subprocess.run([PROGRAM, "--socket", f"{lab.files}/n3.sock", *words], capture_output=True, text=True, check=False).stdout

    assert settle(lab)
    peers = [Router(it, [V4]) for it in ("198.19.0.1", "198.19.0.2", "198.18.1.1")]
    assert wait_for(lambda: all(it.ends_of_rib for it in peers), 10)
    subprocess.run([LAB, "fault", "upgrade"], check=True)
    time.sleep(3)
    wrong = []
    for peer in peers:
        routes = [json.loads(it) for it in ask("--json", "show", "route", "--to", peer.address).splitlines()]
        listed = [any(it["code"] == 35 for it in route.get("other_attributes", [])) for route in routes]
        held = [35 in attributes for _, attributes in peer.paths(V4, b"\0")]
        wrong += [f"{peer.address} holds {held}, and is listed with {listed}"] * (held != listed)
    with open(f"{lab.files}/without.toml", "w") as file:
        file.write(ask("config", "show").replace(KEY, ""))
    assert ask("config", "apply", "--force", "--allow-loss", file.name)
    wait_for(lambda: not any(it.held(V4) for it in peers), 10)
    for peer in peers:
        states = [None] + [it[5] for it in peer.heard]
        is_exact = states[-1] is None and all(states[n] != states[n - 1] for n in range(1, len(states)))
        wrong += [f"{peer.address} was sent {states[1:]}"] * (not is_exact or bool(peer.ended))
    return wrong


run_lab(check, config(KEY, KEY + 'local_role = "provider"'), seconds=90)
