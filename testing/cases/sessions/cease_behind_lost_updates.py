#!/usr/bin/env python3
"""Twenty clients with graceful restart each have one route, while another peer's route changes 50 times a second. The node of three that holds the door
stops, as when it loses power. Just then each client sends 3 kB of UPDATEs (BYTES) and a Cease, and closes.
The routes must "go at once after a NOTIFICATION". CONTROL=1 sends the Cease alone."""

from operating import *

PEERS, BYTES = 20, 0 if CONTROL else int(ENV("BYTES", 3000))


def check(lab):
    assert settle(lab)
    client, source = Speaker("198.19.0.1", (V4,)), Speaker("198.18.1.1", (V4,))
    leavers = {route(V4, f"200.{n}.0.0/16"): Speaker(f"198.19.1.{n + 1}", (V4,), restart=120) for n in range(PEERS)}
    for key, it in leavers.items():
        it.send(it.announcement([key]) + update())
    assert wait_for(lambda: len(client.table) == PEERS, 10)
    pid = int(lab.pids()[next(number(it["name"]) for it in cluster(lab)["nodes"] if it["doors"])])
    background(lambda: [time.sleep(0.02) or source.send(source.announcement(many(1), tag(n))) for n in range(10_000)])
    time.sleep(2)
    os.kill(pid, 19)
    time.sleep(0.05)
    for key, it in leavers.items():
        it.send(b"".join(it.announcement([key], tag(n)) for n in range(BYTES // 54)) + message(3, bytes([6, 2])))
        it.hang_up()
    time.sleep(1)
    os.kill(pid, 9)
    kept = lambda: [it.address for key, it in leavers.items() if key in client.table]
    wait_for(lambda: not kept(), int(ENV("WAIT", 35)))
    for it in kept()[:2]:
        print(*lab.log(re.escape(it) + r"\b"), sep="\n")
    assert not client.ended
    return [f"the routes of {len(kept())} of {PEERS} peers that have sent a Cease are still advertised"] * bool(kept())


run_lab(check, config("graceful_restart = true"), seconds=120)
