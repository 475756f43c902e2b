#!/usr/bin/env python3
"""The best paths of 50 prefixes keep changing between one that a client may have and one with NO_ADVERTISE. Nine clients keep up, and the nodes
are killed and restarted in turn. None may be sent the withdrawal of a prefix that it does not hold."""

from operating import *

SHOWN, NEVER, HIDE = many(50), many(200, 120), attribute(0xC0, 8, struct.pack("!I", 0xFFFFFF02))


def check(lab):
    if ENV("DELAY"):
        lab.fault("delay", ENV("DELAY"), "all", "port=nodes")
    needless, due = [], []

    def seen(peer, key, _, found):
        if not found and key[0] == V4:
            (due if key in peer.table else needless).append(key)

    clients = [Speaker(f"198.19.1.{n + 1}", seen=seen, refresh=True) for n in range(9)]
    source = Speaker("198.19.0.1")
    source.send(source.announcement([route(V6, "2400:1::/48")]) + source.announcement(NEVER, HIDE))
    time.sleep(2)
    until = time.monotonic() + int(ENV("SECONDS", 45))

    def ask():
        node = 0
        while time.monotonic() < until - 8:
            time.sleep(2)
            say("kill", node, len(needless))
            lab.fault("kill", node)
            time.sleep(1)
            lab.fault("restart", node)
            wait_for(lambda: time.sleep(0.2) or lab.ask("show", "cluster", node=(node + 1) % 3)["cluster"]["settled"], 30)
            node = (node + 1) % 3

    background(ask)
    for turn in range(100_000):
        if time.monotonic() > until:
            break
        med = attribute(0x80, 4, struct.pack("!I", turn))
        source.send(source.announcement(SHOWN, med + HIDE * (turn % 2)) + source.announcement(NEVER, med + HIDE))
        time.sleep(0.03)
    time.sleep(1)
    assert due and not any(it.ended for it in clients)
    say(len(lab.depositions()), "times a node was taken out; moves:", [fetch(lab, f"/v1/peers/{it.address}")["session"]["moves"] for it in clients])
    never = len([it for it in needless if it in NEVER])
    say(f"{len(due)} withdrawals of routes that were held, and {len(needless)} of others, of which {never} were of prefixes that no client ever had")
    return [f"{len(needless)} needless withdrawals"] * bool(needless)


run_lab(check, config(), seconds=80)
