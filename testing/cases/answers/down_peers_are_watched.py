#!/usr/bin/env python3
"""Peers that are down, flap, lack their password or offer another family are in `show peer` and the metrics, also after their owner has died.

One peer flaps 60 times before that death and 10 times after it. Each flap must count once, and `events` must still have the other peers.
"""

import contextlib
import re
import socket
import time

from common import SERVICE, Peer, config, run, wait_for
from operating import cli, fetch, owner, request

FLAPPER, STEADY, ABSENT, UNSIGNED = (f"198.19.0.{n}" for n in range(1, 5))
MORE = f"""
[group.signed]
role = "client"
password = "secret"
passive = true

[[peer]]
address = "{ABSENT}"
group = "signed"
description = 'say "hi" \\ <b>'

[[peer]]
address = "{UNSIGNED}"
group = "signed"
"""


def flap(lab, times, node):
    state = lambda: (fetch(lab, f"/v1/peers/{FLAPPER}", node) or {}).get("state")
    for _ in range(times):
        peer = Peer(FLAPPER)
        assert wait_for(lambda: state() == "established", 5)
        peer.socket.shutdown(socket.SHUT_RDWR)
        assert wait_for(lambda: state() == "idle", 5)


def lacking(lab, nodes, flaps):
    with contextlib.suppress(TimeoutError):
        socket.create_connection((SERVICE, 179), 0.3, (UNSIGNED, 0))
    samples = [
        f'up{{peer="{ABSENT}"}} 0',
        f'info{{peer="{ABSENT}",group="signed",description="say \\"hi\\" \\\\ <b>"}} 1',
        f'state{{peer="{FLAPPER}",state="idle"}} 1',
        f'flaps_total{{peer="{FLAPPER}"}} {flaps}',
        f'up{{peer="{STEADY}"}} 1',
        f'flaps_total{{peer="{STEADY}"}} 0',
        f'family_not_agreed{{peer="{STEADY}",family="vpnv4",offered_by="peer"}} 1',
        f'family_not_agreed{{peer="{STEADY}",family="ipv6",offered_by="us"}} 1',
        f'received_routes{{peer="{STEADY}",family="ipv4"}} 2',
        f'accepted_routes{{peer="{STEADY}",family="ipv4"}} 1',
        f'sent_routes{{peer="{STEADY}",family="ipv4"}} 0',
    ]
    lines = [line for node in nodes for line in request(lab, "/metrics", node).read().decode().splitlines()]
    found = [f"{it} is not in the metrics once" for it in samples if lines.count(f"stratus_peer_{it}") != 1]
    texts = {
        ("show", "peer", UNSIGNED): "Refused SYN +it is not signed",
        ("show", "peer", FLAPPER): f"Flaps +{flaps}\n",
        ("show", "peer", STEADY): r"Not agreed +ipv6 \(only we offer it\), vpnv4 \(only the peer",
        ("events",): f"{STEADY} on n.: session established",
    }
    return found + [f"{words} lacks {text}" for words, text in texts.items() if not re.search(text, cli(lab, *words, node=nodes[0]).stdout)]


def check(lab):
    steady = Peer(STEADY, ipv6=False, families=[(1, 128)])
    steady.announce("16.0.0.0/24")
    steady.announce("10.0.0.0/24")
    flap(lab, 60, 0)
    wait_for(lambda: not lacking(lab, [0, 1, 2], 60), 15)
    found = lacking(lab, [0, 1, 2], 60)
    victim = owner(lab, FLAPPER)
    others = [it for it in range(3) if it != victim]
    lab.fault("kill", victim)
    time.sleep(1)
    flap(lab, 10, others[0])
    wait_for(lambda: not lacking(lab, others, 70), 15)
    return found + lacking(lab, others, 70) + [f"the steady peer: {steady.ended}"] * bool(steady.ended)


POLICY = '[policy.in]\ndefault = "accept"\nterm = [{ match = { prefix = ["10.0.0.0/8 le 32"] }, then = { action = "reject" } }]\n'
run(check, config(clients='import = "in"', rest=MORE + POLICY), seconds=90)
