#!/usr/bin/env python3
"""A peer that ends its paths by EoRR keeps another peer's withdrawn routes alive.

The links between the nodes have 2 ms of delay (DELAY). Peer F announces a worse path to 12 prefixes, and sends BoRR and EoRR behind it, which end
that path. It repeats this some 2,000 times a second. Peer A withdraws its own paths to those prefixes. A client must lose them within a second (P2),
in each of three rounds. CONTROL=1: F ends its paths by a withdrawal instead."""

from shares import *

GAP_S, DELAY_MS = float(os.environ.get("GAP", 0.0003)), int(os.environ.get("DELAY", 2))
KEYS = [keys(256 * it, 1)[0] for it in range(12)]


def check(lab):
    assert settle(lab)
    if DELAY_MS:
        lab.fault("delay", DELAY_MS, "all", "port=nodes")
    client, a, flapper = Speaker("198.19.0.1", [V4]), Speaker("198.18.1.1", [V4]), Speaker("198.18.1.2", [V4], refresh=True)
    end = flapper.withdrawal(KEYS) if CONTROL else message(5, b"\0\1\1\1") + message(5, b"\0\1\2\1")
    flap, found = flapper.announcement(KEYS, length=3) + end, []
    held = lambda: sum(client.table.get(key, {}).get(0, {}).get(3) == a.id for key in KEYS)
    for _ in range(3):
        a.send(a.announcement(KEYS))
        assert wait_for(lambda: held() == len(KEYS), 5)
        time.sleep(0.3)
        if not (child := os.fork()):
            until = time.monotonic() + 12
            while time.monotonic() < until:
                flapper.socket.send(flap)
                time.sleep(GAP_S)
            os._exit(0)
        time.sleep(0.5)
        began = time.monotonic()
        a.send(a.withdrawal(KEYS))
        wait_for(lambda: not held(), 10)
        waited = time.monotonic() - began
        say(f"{waited:.3f} s after A's withdrawal, the client holds {held()} of its routes")
        found += [f"F kept A's withdrawn routes alive for {waited:.1f} s"] * (waited > 1)
        os.kill(child, 9)
        os.waitpid(child, 0)
        assert not any(it.ended for it in (client, a, flapper)), "a session ended"
    return found


run_lab(check, config(), seconds=90)
