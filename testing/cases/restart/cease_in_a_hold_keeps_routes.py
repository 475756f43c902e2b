#!/usr/bin/env python3
"""A bystander's Cease that comes in a hold is dropped at its reset, and its routes stay as if it were restarting.

Nodes are 30 ms apart. Twelve clients take turns at flapping a path to a prefix that A has withdrawn, so all peers are held now and then. Sixty idle peers
with graceful restart, one route each, send a Cease one after the other, and reset the connection 20 ms later. Their routes must go at once (S6).
CONTROL=1: nobody flaps."""

from speakers import *

DELAY_MS, FLAPPERS, LEAVERS = int(os.environ.get("DELAY", 30)), 12, 60
FLAPPED = [route(V4, f"60.{i}.0.0/24") for i in range(20)]


def check(lab):
    assert settle(lab)
    client = Speaker("198.19.0.1", [V4])
    flappers = [Speaker(f"198.19.2.{i + 1}", [V4]) for i in range(FLAPPERS)]
    leavers = {route(V4, f"70.{i}.0.0/24"): Speaker(f"198.18.1.{i + 1}", [V4], restart=120) for i in range(LEAVERS)}
    for key, it in leavers.items():
        it.send(it.announcement([key]))
        it.end_of_rib(V4)
    assert wait_for(lambda: len(client.table) == LEAVERS, 5)
    lab.fault("delay", DELAY_MS, "all", "port=nodes")

    def flap():
        while not os.environ.get("CONTROL"):
            for it in flappers:
                for _ in range(25):
                    it.send(it.announcement(FLAPPED))
                    time.sleep(0.002)
                    it.send(it.withdrawal(FLAPPED))
                    time.sleep(0.002)

    background(flap)
    time.sleep(2)
    for it in leavers.values():
        assert not it.ended, it.ended
        it.speaks = False
        it.send(message(3, bytes([6, 2])))
        time.sleep(0.02)
        it.hang_up(True)
        time.sleep(0.15)
    time.sleep(10)
    kept = [it.address for key, it in leavers.items() if key in client.table]
    return [f"10 s after their Cease, the routes of {len(kept)} of {LEAVERS} peers are still advertised"] * bool(kept)


run_lab(check, config(outside="graceful_restart = true"), seconds=90)
