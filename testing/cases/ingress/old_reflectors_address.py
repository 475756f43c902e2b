#!/usr/bin/env python3
"""Routers that call the addresses of reflectors which the cluster has replaced: `old_reflectors_address.py [RACKS]`. Its number names no bug.

The addresses are added in service. A real BIRD with BFD waits to be called from one, and a source and clients of both IP versions call the others.
No session may end as each node dies in turn, or in a hand-over. With RACKS the steering is `routed`.
"""

import os
import pathlib
import socket
import subprocess
import sys
import time

from common import SERVICE, STRATUS, wait_for
from operating import cli, said
from restarts import Bird
from speakers import SERVICE6, Load, Speaker, both_versions, run_lab, settle

RACKS = int(sys.argv[1]) if sys.argv[1:] else 0
# On a shared link the first two are answered by ARP and neighbour discovery, and the router has a route for the third.
NEAR, NEAR6, FAR = "198.18.0.9", "2001:db8::9", "198.18.9.9"
BIRD, SOURCE, CLIENTS, BYSTANDER = "198.19.1.7", "198.19.2.1", ["198.19.2.2", "198.19.1.3", "2001:db8:1::9:4"], "198.19.0.5"
FURTHER = f"""
[group.near]
role = "client"
local_addresses = ["{NEAR}", "{NEAR6}"]
[[peer]]
address = "198.19.2.0/24"
group = "near"
[[peer]]
address = "2001:db8:1::9:0/112"
group = "near"
[[peer]]
address = "198.19.1.0/24"
group = "clients"
local_addresses = ["{FAR}"]
[[peer]]
address = "{BIRD}"
group = "clients"
local_addresses = ["{FAR}"]
bfd.enabled = true
"""


def connect(address, ours=None):
    ours = ours or (NEAR6 if ":" in address else FAR if address.startswith("198.19.1.") else NEAR)
    return socket.create_connection((ours, 179), 5, (address, 0))


def check(lab):
    for name in "STRATUS_NO_WAIT", "STRATUS_ALLOW_LOSS":
        del os.environ[name]
    os.environ["XDG_STATE_HOME"] = f"{lab.files}/notes"
    failures = []

    def claim(holds, failure):
        failures.extend([] if holds else [failure])

    def apply(edit, node=0):
        file = pathlib.Path(lab.files, "shown.toml")
        file.write_text(edit(cli(lab, "config", "show", node=node).stdout))
        done = cli(lab, "config", "apply", "--force", "--allow-loss", file, node=node)
        assert done.returncode == 0, said(done)

    for file in pathlib.Path(lab.files).glob("rack*/router.conf"):
        text = file.read_text().replace(f"net = {SERVICE}/32", f"net ~ [{SERVICE}/32, {NEAR}/32, {FAR}/32]")
        file.write_text(text.replace(f"net = {SERVICE6}/128", f"net ~ [{SERVICE6}/128, {NEAR6}/128]"))
        # BIRD 2.0 ends its dynamic sessions when it reads its file, and takes no new ones until their range is restarted.
        for command in "configure", "restart nodes4", "restart nodes6":
            subprocess.run(["birdc", "-s", file.with_name("bird.ctl"), command], check=True, stdout=subprocess.DEVNULL)
            time.sleep(0.5)
    if RACKS:
        assert wait_for(lambda: subprocess.check_output(["ip", "route", "show", SERVICE]).count(b"via") == RACKS, 30) and settle(lab)
    else:
        subprocess.run(["ip", "route", "add", FAR, "via", SERVICE], check=True)
    bystander, failures_of_uplinks = Speaker(BYSTANDER), lab.log("the uplink is down")
    apply(lambda text: text + FURTHER)
    time.sleep(3)
    claim(lab.log("the uplink is down") == failures_of_uplinks, "a further address restarts the uplinks")
    load = Load([SOURCE], CLIENTS, connect=connect)
    load.start()
    try:
        claim(not connect("198.19.2.8", SERVICE), "a peer may call another group's address")
    except TimeoutError:
        claim(f"it calls {SERVICE};" in said(cli(lab, "show", "peer", "198.19.2.8")), "a call to the wrong address is not named")
    with Bird(lab, BIRD, "passive; bfd on;", "multihop { interval 500 ms; multiplier 5; };", FAR) as bird:
        assert wait_for(lambda: time.sleep(0.1) or bird.count() and bird.has_bfd(), 30), bird.ask("show protocols all")
        for node in range(lab.nodes):
            lab.fault("kill", node)
            time.sleep(2)
            lab.fault("restart", node)
            assert settle(lab)
        lab.fault("upgrade")
        time.sleep(5)
        failures += load.verdict()
        claim(not bird.log("State changed to (stop|down)|from Up to") and bird.has_bfd(), "BIRD lost a session")
    print(f"the longest pause in a client's routes: {load.longest_pause:.2f} s")
    apply(lambda text: text[: text.index("[group.near]")], node=3)
    endings = lambda: {it.ended for it in load.sources + load.listeners}
    claim(wait_for(lambda: endings() == {"NOTIFICATION 6/6"}, 5), f"without the addresses, their sessions have {endings()}")
    claim(not bystander.ended, f"a session at the router's own address has ended: {bystander.ended}")
    return failures


os.environ.setdefault("STRATUS_SECOND_BIN", STRATUS or "")
run_lab(check, both_versions(), flags=["--racks", RACKS])
