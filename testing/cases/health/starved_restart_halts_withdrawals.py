#!/usr/bin/env python3
"""One peer's graceful restart, from which it is back in half a second, holds up everybody's withdrawals for many seconds. No node fails.

One of five nodes is MS (150) ms away, and `dead_after_ms` is 800. An eBGP peer on each node changes losing paths 50 times a second. A client with ten routes, whose
copies are all on near nodes, resets its connection, comes back, and sends the same routes and End-of-RIB. A second later an unrelated peer withdraws a route.
The client must have its table, and a listener that withdrawal, within LIMIT (6) s. That is tried ROUNDS (8) times.

CONTROL=1: the eBGP peers send nothing. RESTART=10: the client's Restart Time, in place of 120 s."""

from operating import *

MS, RESTART, ROUNDS, KEYS, now = int(ENV("MS", 150)), int(ENV("RESTART", 120)), int(ENV("ROUNDS", 8)), many(40), time.monotonic
LIMIT = int(ENV("LIMIT", 6))


def connect(address, restarted=False):
    peer = Speaker(address, (V4,), hold=90, restart=RESTART, restarted=restarted)
    peer.send(peer.announcement(many(10, 120)))
    peer.end_of_rib(V4)
    return peer


def check(lab):
    apply(lab, edited(lab, lambda text: text.replace("[cluster]", "[cluster]\nheartbeat_ms = 100\ndead_after_ms = 800")))
    assert settle(lab)
    far = 3 if cluster(lab)["leader"] == "n4" else 4
    bystander, listener, busy, spare = Speaker("198.19.0.1", (V4,), hold=90), Speaker("198.19.0.2", (V4,), hold=90), {}, many(ROUNDS, 150)
    bystander.send(bystander.announcement(KEYS + spare))
    for n in range(1, 60):
        if len(busy) < lab.nodes:
            peer = Speaker(f"198.18.1.{n}", (V4,), hold=90)
            busy.setdefault(owner(lab, peer.address), peer) is peer or peer.hang_up()
    for n in range(1, 60):
        client = connect(f"198.19.1.{n}")
        shown = fetch(lab, f"/v1/peers/{client.address}")
        if f"n{far}" not in [shown["owner"], *shown["standbys"]]:
            break
        client.send(message(3, b"\6\2"))
    lab.fault("delay", MS, far, "port=nodes")
    time.sleep(3)
    assert settle(lab) and len(listener.table) == len(KEYS) + ROUNDS + 10

    def churn(peer):
        for n in range(10**9):
            peer.send(peer.announcement(KEYS, tag(n)))
            time.sleep(0.02)

    for it in busy.values():
        CONTROL or background(churn, it)
    for key in spare:
        time.sleep(random.uniform(1, 1.5))
        client.hang_up(reset=True)
        time.sleep(0.5)
        back, client = now(), connect(client.address, restarted=True)
        time.sleep(1)
        bystander.send(bystander.withdrawal([key]))
        wait_for(lambda: key not in listener.table, 60)
        withdrawal = now() - back - 1
        wait_for(lambda: client.ends_of_rib or client.ended, 60 - withdrawal)
        table = now() - back
        say(f"the withdrawal took {withdrawal:.1f} s, and the client had {client.ended or 'its table'} within {table:.1f} s")
        assert not lab.depositions()
        if max(withdrawal, table) > LIMIT:
            print(*lab.log(f"peer={client.address}")[-3:], sep="\n")
            return [f"another peer's withdrawal took {withdrawal:.0f} s, and the restarted peer had no table for {table:.0f} s"]
    return []


run_lab(check, both_versions("graceful_restart = true", hold=90), 5, flags=["--threads", 2], seconds=200)
