#!/usr/bin/env python3
"""Twenty clients with TCP-MD5 and graceful restart each have one route. A node that holds no door stops, as when it loses power. Just then each client
sends 8 kB of UPDATEs and a Cease, and resets its connection, as close() does while input is unread. The door gets all of it, and keeps only the last three segments.
The routes must be gone within 35 s, which is nearly four hold times. CONTROL=1 sends the Cease alone.

DOOR=1 stops the door's node instead, and the clients are unsigned and send the Cease alone. Nothing of it reaches any node that lives on."""

from operating import *

DOOR = ENV("DOOR") == "1"
PEERS, BYTES = 20, 0 if CONTROL or DOOR else int(ENV("BYTES", 8000))
PASSWORD = None if DOOR else "sesame"


def check(lab):
    assert settle(lab)
    client, source = Speaker("198.19.0.1", (V4,), password=PASSWORD), Speaker("198.18.1.1", (V4,))
    leavers = {route(V4, f"200.{n}.0.0/16"): Speaker(f"198.19.1.{n + 1}", (V4,), restart=120, password=PASSWORD) for n in range(PEERS)}
    for key, it in leavers.items():
        it.send(it.announcement([key]) + update())
    assert wait_for(lambda: len(client.table) == PEERS, 10)
    pid = int(lab.pids()[next(number(it["name"]) for it in cluster(lab)["nodes"] if bool(it["doors"]) == DOOR)])
    background(lambda: [time.sleep(0.02) or source.send(source.announcement(many(1), tag(n))) for n in range(10_000)])
    time.sleep(2)
    os.kill(pid, 19)
    time.sleep(0.05)
    for key, it in leavers.items():
        it.send(b"".join(it.announcement([key], tag(n)) for n in range(BYTES // 54)) + message(3, bytes([6, 2])))
        it.hang_up(True)
    time.sleep(1)
    os.kill(pid, 9)
    kept = lambda: [it.address for key, it in leavers.items() if key in client.table]
    wait_for(lambda: not kept(), int(ENV("WAIT", 35)))
    for it in kept()[:2]:
        print(*lab.log(re.escape(it) + r"\b"), sep="\n")
    assert not client.ended
    return [f"the routes of {len(kept())} of {PEERS} peers that have sent a Cease are still advertised"] * bool(kept())


run_lab(check, config("graceful_restart = true\n" + f'password = "{PASSWORD}"' * bool(PASSWORD)), seconds=120)
