#!/usr/bin/env python3
"""path_ids_at_random.py SEED [ROUNDS]: sources with ADD-PATH give IPv4, IPv6 and VPN routes up to 14 path ids each, and take them back.

An Adj-RIB-In keeps a route's first four paths apart from the others. In each round a source may restart gracefully or refresh, and then
leaves some paths out, while a node dies. A listener that takes all paths must then hold exactly those of the model, and must never
lose one that stayed. With STRATUS_LAB_UPGRADES=1, each death follows a hand-over and the way back. CONTROL=1 hides withdrawals, and must fail.
"""

import os
import random
import struct
import sys
import time

from common import attribute, background, config, wait_for
from speakers import V4, V6, VPN, Speaker, route, run_lab, say, settle

SEED, ROUNDS = int(sys.argv[1]), int((sys.argv[2:] or [6])[0])
FAMILIES, IDS = (V4, V6, VPN), [*range(13), 0xFFFFFFFF]
NAMES = [(V4, "16.{}.{}.0/24"), (V4, "17.{}.{}.1/32"), (V6, "2400:{:x}:{:x}::/48"), (VPN, "10.{}.{}.0/24")]
KEYS = [route(family, name.format(n % 3, n // 3), n % 7) for family, name in NAMES for n in range(450)]
GROUP = """families = ["ipv4", "ipv6", "vpnv4"]
graceful_restart = true
add_path = { receive = true, send = "all" }
"""
dice, found = random.Random(SEED), []
# For each source, the version of each route and path id.
model = [{}, {}]
# The routes of which some path has been withdrawn or left out in this round.
shrunk = set()


def connect(number, restarted=False):
    for _ in range(100):
        try:
            return Speaker(f"198.19.0.{number + 1}", FAMILIES, hold=30, add_path=2, restart=120, restarted=restarted, refresh=True)
        except OSError:
            time.sleep(0.2)
    raise TimeoutError(number)


def announcement(source, number, key, path_id):
    stamp = attribute(0xC0, 32, struct.pack("!III", number, path_id, model[number][key, path_id]))
    return source.announcement([key], attribute(0xC0, 16, struct.pack("!HHI", 2, 65000, path_id % 3)) + stamp, path_id=path_id)


def churn(source, number, count, share_withdrawn):
    messages = []
    for _ in range(count):
        key, path_id = dice.choice(KEYS), dice.choice(IDS)
        if dice.random() < share_withdrawn:
            if model[number].pop((key, path_id), None):
                shrunk.add(key)
            messages += [source.withdrawal([key], path_id)] * ("CONTROL" not in os.environ)
        else:
            model[number][key, path_id] = dice.randrange(1, 1 << 30)
            messages.append(announcement(source, number, key, path_id))
    source.send(b"".join(messages))


def send_again(source, number):
    """Sends the table in another order, without some of its paths."""
    paths = list(model[number])
    dice.shuffle(paths)
    for _ in range(int(len(paths) * dice.choice([0.02, 0.3, 0.7]))):
        shrunk.add(paths[-1][0])
        del model[number][paths.pop()]
    source.send(b"".join(announcement(source, number, *it) for it in paths))


def seen(_, key, path_id, value):
    if not value and key not in shrunk:
        found.append(f"{key} lost path {path_id}, and no source had taken one back")


def differences(listener):
    due = sorted((key, (number, path_id, it)) for number, paths in enumerate(model) for (key, path_id), it in paths.items())
    tables = list(listener.table.items())
    held = sorted((key, struct.unpack("!III", it[32])) for key, paths in tables for it in list(paths.values()))
    return [] if due == held else [len(due), len(held), *list(set(due) ^ set(held))[:3]]


def play(lab, sources):
    number, how = dice.randrange(2), dice.choice(["churn", "restart", "refresh"])
    fault, node, share_withdrawn = dice.choice(["kill", "crash"]), dice.randrange(3), dice.choice([0.05, 0.5, 0.95])
    say(how, number, fault, node, share_withdrawn, [len(it) for it in model])
    source = sources[number]
    if how == "restart":
        source.hang_up(True)
        source = sources[number] = connect(number, True)
    for family in FAMILIES * (how == "refresh"):
        source.refresh(family, 1)
    death = background(lab.fault, fault, node)
    if how != "churn":
        send_again(source, number)
    for _ in range(20):
        churn(sources[1 - number], 1 - number, 800, share_withdrawn)
        churn(source, number, 400, 0.4)
        time.sleep(0.1)
    death.join()
    for family in FAMILIES * (how == "restart"):
        source.end_of_rib(family)
    for family in FAMILIES * (how == "refresh"):
        source.refresh(family, 2)
    lab.fault("restart", node)


def check(lab):
    assert settle(lab)
    listener = Speaker("198.19.1.1", FAMILIES, hold=30, add_path=1, seen=seen)
    sources = [connect(0), connect(1)]
    for number, source in enumerate(sources):
        churn(source, number, 10_000, 0)
        for family in FAMILIES:
            source.end_of_rib(family)
    for _ in range(ROUNDS):
        play(lab, sources)
        if not settle(lab):
            found.append("the cluster does not settle")
        if not wait_for(lambda: time.sleep(0.5) or all(it.acknowledged() for it in sources) and not differences(listener), 30):
            found.append(f"paths due, held, and some that differ: {differences(listener)}")
        found.extend(f"{it.address}: {it.ended}" for it in [listener, *sources] if it.ended)
        if found:
            break
        shrunk.clear()
    return found[:5] + lab.log("panic|ERROR")[:3]


run_lab(check, config(GROUP).replace("hold_time = 9", "hold_time = 30"), seconds=400)
