#!/usr/bin/env python3
"""Twenty clients with graceful restart, 25 ms away, each have one route, while another peer's route changes 200 times a second. A node that holds
no door stops, as when it loses power. Just then the clients send a Cease and close. The door gets every Cease, and also the resets with which their
kernels answer the UPDATEs that were still on their way. The routes must "go at once after a NOTIFICATION". CONTROL=1 stops no node."""

from operating import *

PEERS, PASSWORD = 20, ENV("PASSWORD")


def check(lab):
    assert settle(lab)
    client, source = Speaker("198.19.0.1", (V4,), password=PASSWORD), Speaker("198.18.1.1", (V4,))
    leavers = {route(V4, f"200.{n}.0.0/16"): Speaker(f"198.19.1.{n + 1}", (V4,), restart=120, password=PASSWORD) for n in range(PEERS)}
    for key, it in leavers.items():
        it.send(it.announcement([key]) + update())
    assert wait_for(lambda: len(client.table) == PEERS, 10)
    victim = next(number(it["name"]) for it in cluster(lab)["nodes"] if not it["doors"])
    moved = sum(owner(lab, it.address) == victim for it in leavers.values())
    pid = int(lab.pids()[victim])
    lab.fault("delay", ENV("DELAY", 25), "port=router", "way=both")
    background(lambda: [time.sleep(0.005) or source.send(source.announcement(many(1), tag(n))) for n in range(10_000)])
    time.sleep(2)
    if not CONTROL:
        os.kill(pid, 19)
    for it in leavers.values():
        it.send(message(3, bytes([6, 2])))
        it.hang_up()
    if not CONTROL:
        time.sleep(1)
        os.kill(pid, 9)
    kept = lambda: [it.address for key, it in leavers.items() if key in client.table]
    wait_for(lambda: not kept(), int(ENV("WAIT", 35)))
    say(f"{moved} of the sessions were on that node; routes are left of", kept())
    for it in kept()[:2]:
        print(*lab.log(re.escape(it) + r"\b"), sep="\n")
    assert not client.ended
    return [f"the routes of {len(kept())} peers that have sent a Cease are still advertised"] * bool(kept())


run_lab(check, config("graceful_restart = true\n" + f'password = "{PASSWORD}"' * bool(PASSWORD)), seconds=120)
