#!/usr/bin/env python3
"""The manual's change of a TCP-MD5 key, with Linux's own TCP on live sockets and a real BIRD. Its number names no bug.

A source and clients of both IP versions change keys under load: once with a node killed at each step, and once across a hand-over.
BIRD restarts its session when its password changes, so it must stay until then, and return with no edit of ours.

STRATUS_SECOND_BIN=PROGRAM, of a release without chains: the sessions are handed to it once the chain has become a `password`.
"""

import os
import pathlib
import re
import time

from common import SERVICE, STRATUS, wait_for
from operating import cli, fetch, owner, said
from restarts import Bird
from speakers import SERVICE6, Load, both_versions, run_lab, settle, sign

for name in "STRATUS_NO_WAIT", "STRATUS_ALLOW_LOSS":
    del os.environ[name]
KNOWS_CHAINS = os.environ.setdefault("STRATUS_SECOND_BIN", STRATUS or "") == STRATUS
BIRD, SOURCE, CLIENTS = "198.19.0.7", "198.19.0.1", ["198.19.0.2", "198.19.0.3", "2001:db8:1::4"]
BIRD_SESSION = 'password "hunter1"; connect delay time 1; error wait time 1, 1;'


def check(lab):
    os.environ["XDG_STATE_HOME"] = f"{lab.files}/notes"
    asked, output, failures = 0, [], []

    def claim(holds, failure):
        failures.extend([] if holds else [failure])

    def set_keys(*ids, chain=True):
        """Applies what `config show` prints, so only a new key is written out."""
        shown = pathlib.Path(lab.files, "shown.toml")
        text = cli(lab, "config", "show", node=asked).stdout
        key = lambda n: f'key.{n}.password = "{"<hidden>" if f"key.{n}." in text else f"hunter{n}"}"\n'
        table = "[key_chain.pes]\n" + "".join(map(key, ids))
        signing = 'key_chain = "pes"' if chain else f'password = "hunter{ids[0]}"'
        rest = re.sub(r"\[key_chain.pes\]\n(key\..*\n)*", "", text)
        shown.write_text(re.sub(r"(?m)^(password|key_chain) = .*", signing, rest) + table * chain)
        output.append(said(cli(lab, "config", "diff", shown, node=asked)))
        output.append(said(cli(lab, "config", "apply", shown, node=asked)))
        return output[-1]

    def key_of(address):
        return ((fetch(lab, f"/v1/peers/{address}", asked) or {}).get("session") or {}).get("key")

    def change_live(key):
        for peer in load.sources + load.listeners:
            sign(peer.socket, SERVICE6 if ":" in peer.address else SERVICE, f"hunter{key}")

    def all_use(key, addresses=(SOURCE, *CLIENTS)):
        return wait_for(lambda: time.sleep(0.05) or all(key_of(it) == f"key {key} of pes" for it in addresses), 15)

    def change_bird(old, new):
        file = pathlib.Path(bird.name + ".conf")
        file.write_text(file.read_text().replace(f"hunter{old}", f"hunter{new}"))
        bird.ask("configure")

    def replace(node):
        lab.fault("kill", node)
        time.sleep(1)
        lab.fault("restart", node)
        assert settle(lab)

    load = Load([SOURCE], CLIENTS, password="hunter1")
    load.start()
    with Bird(lab, BIRD, BIRD_SESSION, "") as bird:
        assert wait_for(bird.count, 20)
        claim(key_of(BIRD) == "password", "a password is not named")
        claim("No session is reset" in set_keys(1, 2), "going from a password to a chain resets somebody")
        replace(owner(lab, SOURCE))
        victim = owner(lab, CLIENTS[0])
        change_live(2)
        replace(victim)
        claim(all_use(2), "the new key is not named")
        replace(owner(lab, CLIENTS[2]))
        refusal = set_keys(2)
        claim(refusal.startswith("[exit 1]") and f"sign: {BIRD} (key 1);" in refusal, f"a key in use was removed: {refusal}")
        claim(f"Resets the session with {BIRD}: it signs with key 1" in output[-2], "the preview did not name BIRD")
        claim(not bird.log("State changed to (stop|down)"), "BIRD lost its session before its own change")
        change_bird(1, 2)
        claim(all_use(2, [BIRD]), "BIRD has not returned with the new key")
        claim("No session is reset" in set_keys(2, 3), "removing an unused key resets somebody")
        replace(owner(lab, BIRD))
        stops = bird.log("State changed to (stop|down)")
        if KNOWS_CHAINS:
            change_live(3)
            lab.fault("upgrade")
            asked = 3
            claim(all_use(3) and all_use(2, [BIRD]), "a key did not pass the hand-over")
            change_live(2)
            claim(all_use(2), "a peer could not go back")
        claim("No session is reset" in set_keys(2, chain=False), "going back to a password resets somebody")
        lab.fault("upgrade")
        time.sleep(10)
        claim(bird.log("State changed to (stop|down)") == stops and bird.count(), "BIRD lost its session")
    claim(not lab.log("hunter") and not any("hunter" in it for it in output), "a secret was shown")
    failures += load.verdict()
    print(f"the longest pause in a client's routes: {load.longest_pause:.2f} s")
    return failures


run_lab(check, both_versions('password = "hunter1"'))
