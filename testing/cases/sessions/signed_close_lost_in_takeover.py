#!/usr/bin/env python3
"""Twenty clients with TCP-MD5 and graceful restart (120 s), 100 ms away (DELAY), each have one route, while another peer's route changes 200 times a second.
Each client sends an UPDATE and, before its ACK is back, closes with no NOTIFICATION, as a daemon that crashes or restarts. A node that holds no door stops
between the arrival of the UPDATEs and that of the FINs, as when it loses power. The door gets every FIN and reset. The routes must stay for the Restart Time.
CONTROL=1 stops no node. UPDATE=0 leaves that UPDATE out, and PASSWORD= the signatures."""

from operating import *

PEERS, PASSWORD, DELAY = 20, ENV("PASSWORD", "secret"), int(ENV("DELAY", 100))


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
    lab.fault("delay", DELAY, "port=router", "way=both")
    background(lambda: [time.sleep(0.005) or source.send(source.announcement(many(1), tag(n))) for n in range(10_000)])
    time.sleep(2)
    began = time.monotonic()
    until = lambda delays: time.sleep(max(0, began + delays * DELAY / 1000 - time.monotonic()))
    for key, it in leavers.items():
        if ENV("UPDATE") != "0":
            it.send(it.announcement([key], tag(1)))
    until(0.9)
    for it in leavers.values():
        it.hang_up()
    until(1.6)
    if not CONTROL:
        os.kill(pid, 19)
        time.sleep(1)
        os.kill(pid, 9)
    time.sleep(int(ENV("WAIT", 20)))
    lost = [it.address for key, it in leavers.items() if key not in client.table]
    say(f"{moved} of the sessions were on that node; routes are gone of", lost)
    for it in lost[:2]:
        print(*lab.log(re.escape(it) + r"\b"), sep="\n")
    assert not client.ended
    return [f"the routes of {len(lost)} restarting peers were withdrawn long before their Restart Time"] * bool(lost)


run_lab(check, config("graceful_restart = true\n" + f'password = "{PASSWORD}"' * bool(PASSWORD)), seconds=120)
