#!/usr/bin/env python3
"""Sessions end just before their owner is paused (or with HOW=cut, cut off) for 9 s. Once it is back, `events` has each end twice, and the
peer's last error is "the time and the reason were lost with a node" for good, although the true one is in the same list.

Promises: A13, and the last error of `show peer`.
Cause: `write_lost_ends` (stratus/src/api/events.rs), the fix of bug 1456, dates its stand-in at the time of asking, so that it outranks the
true end, and nothing takes it back when that arrives.
CONTROL=1: the sessions end 2 s earlier."""

from disks import *


def check(net):
    plant = Plant(net)
    plant.found([0, 1, 2])
    peers = [plant.connect(f"198.19.0.{n}") for n in range(1, 13)]
    leaving = [it for it in peers if plant.json(0, "show", "peer", it.address)["owner"] == "n2"]

    def strike(number, port):
        net.sh(None, f"ip link set n2-eth0 {port}") if os.environ.get("HOW") == "cut" else net.nodes[2].send_signal(number)

    assert leaving
    for it in leaving:
        it.send(message(3, b"\6\2"))
    time.sleep(2 if CONTROL else 0.03)
    strike(signal.SIGSTOP, "nomaster")
    time.sleep(9)
    strike(signal.SIGCONT, "master inner")
    assert plant.settle(2)
    time.sleep(3)
    found = []
    for it in leaving:
        ends, error = plant.do(0, "events", "--peer", it.address)[1].count("session ended"), plant.json(0, "show", "peer", it.address)["last_error"]
        found += [f"{it.address} has {ends} ends, and the last error {error!r}"] * (ends != 1 or "cease" not in error)
    return found


main(check)
