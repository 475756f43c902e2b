#!/usr/bin/env python3
"""`source_returns_changed.py SEED [ROUNDS]`: a source restarts gracefully, and returns with other capabilities or another router id.

It may gain or lose ADD-PATH or a family, or renumber its paths. It leaves some prefixes out. Before it returns, and in the middle of its
table, its owner may be killed or the sessions handed over. A prefix that it sends again under the same id is never withdrawn, and in the end a plain client
and one with ADD-PATH hold exactly what it has sent, under its new id. SPOIL=1 expects a third id.
"""

import json
import os
import random
import socket
import struct
import sys
import time

from common import SERVICE, STRATUS, attribute
from plant import Cluster, network, socket_on, until
from speakers import V4, V6, VPN, Speaker, route, say
from wiring import main

draw, ROUNDS, ADDRESS = random.Random(int(sys.argv[1])), int(sys.argv[2]) if sys.argv[2:] else 8, "198.19.0.1"
NAMES = {V4: "16.{}.{}.0/24", V6: "2400:{:x}:{:x}::/48", VPN: "10.{}.{}.0/24"}
KEYS = {family: [route(family, name.format(n % 200, n // 200)) for n in range(600)] for family, name in NAMES.items()}
TEXT = """[memory]\nbudget_mib = 512\n[group.clients]\nrole = "client"\nfamilies = ["ipv4", "ipv6", "vpnv4"]\nhold_time = 9\ngraceful_restart = true
long_lived_stale_time = 300\nadd_path = { receive = true, send = 4 }\n[[peer]]\naddress = "198.19.0.0/16"\ngroup = "clients"\n"""


def connect(router_id, families, add_path):
    for _ in range(30):
        sock = socket_on("p")
        try:
            sock.bind((ADDRESS, 0))
            sock.settimeout(2)
            sock.connect((SERVICE, 179))
            long_lived = bytes([71, 7 * len(families)]) + b"".join(struct.pack("!HBB", *it, 0x80) + (300).to_bytes(3, "big") for it in families)
            it = Speaker(router_id, families, add_path=add_path, restart=draw.choice([1, 120]), restarted=True, connected=sock, more=long_lived)
            it.id = socket.inet_aton(ADDRESS)
            return it
        except OSError:
            time.sleep(0.3)
    raise OSError("no session")


def check(net):
    def seen(peer, key, path_id, value):
        if not value and key in kept and list(peer.table.get(key, ())) in ([path_id], []):
            gaps.append(f"{peer.address} lost {key}")

    def disturb():
        how = draw.choice(["nothing", "kill", "hand-over"])
        if how == "kill":
            shown = json.loads(sides[0].do("--json", "show", "peer", ADDRESS)[1])
            sides[0].kill(node := int(shown.get("owner", shown.get("peer", {}).get("owner", "n0"))[1:]))
            sides[0].start(node)
        elif how == "hand-over":
            status, said = sides[0].hand_over_to(sides[1])
            if status:
                found.append(f"the hand-over is refused: {said[-400:]}")
            else:
                sides.reverse()
        assert sides[0].settle()
        return how

    def wrong(client):
        held = {key: sorted((it[9], it[4]) for it in list(paths.values())) for key, paths in list(client.table.items()) if not any(8 in it for it in list(paths.values()))}
        due = {key: [(socket.inet_aton(expected), struct.pack("!I", n)) for n in range(len(ids) if client.add_path else 1)] for key in sent}
        return [(key, client.table.get(key), due.get(key)) for key in {*client.table, *due} if held.get(key) != due.get(key) or key not in due][:1]

    head = "".join(network(net, 3))
    sides = [Cluster(net, "a", 3, head + TEXT), Cluster(net, "b", 3, head + TEXT, os.environ.get("EARLIER_BIN", STRATUS), 7279, True)]
    for it in sides:
        it.start()
    assert all(it.settle() for it in sides)
    found, gaps, kept, sent, source, router_id = [], [], set(), [], None, ADDRESS
    long_lived = bytes([71, 21]) + b"".join(struct.pack("!HBB", *it, 0) + bytes(3) for it in NAMES)
    clients = [net.peer(f"198.19.1.{n + 1}", list(NAMES), seen=seen, add_path=n, restart=60, more=long_lived) for n in range(2)]
    for number in range(ROUNDS):
        families, add_path, expected = draw.choice([list(NAMES)] * 2 + [[V4, VPN], [V6]]), draw.choice([0, 2]), router_id
        router_id, ids = draw.choice([router_id] * 4 + [ADDRESS, "198.19.0.77"]), draw.sample(range(4), draw.choice([1, 2]) if add_path else 1)
        expected, before = "198.19.0.99" if "SPOIL" in os.environ else router_id, set(sent * (router_id == expected))
        sent = [key for family in families for key in KEYS[family] if draw.random() < 0.9]
        kept, story = before & set(sent), []
        if source:
            source.hang_up(True)
            time.sleep(draw.choice([0.2, 2]))
            story.append(disturb())
        source = connect(router_id, families, add_path)
        for half in sent[::2], sent[1::2]:
            source.send(b"".join(source.announcement([key], attribute(0x80, 4, struct.pack("!I", n)), path_id=it) for key in half for n, it in enumerate(ids)))
            story += [disturb()] if half[0] == sent[0] and number else []
        for it in families:
            source.end_of_rib(it)
        is_right = until(lambda: not any(map(wrong, clients)), 30, 0.2)
        say(f"round {number}: id {router_id}, families {families}, path ids {ids if add_path else None}, {story}, {len(gaps)} gaps")
        found += gaps[:2] + [f"{it.address} holds {wrong(it)}" for it in clients if not is_right] + [it.ended for it in [source, *clients] if it.ended]
        if found:
            break
    return found + net.log("panicked")[:1]


main(check, 60 + 25 * ROUNDS)
