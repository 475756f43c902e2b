#!/usr/bin/env python3
"""Peers that take turns at flapping keep withdrawn routes alive through the rest that follows a hold of all peers.

Nodes are 30 ms apart. Client B has NO_EXPORT backups to A's prefixes. Twelve clients flap tied NO_EXPORT paths to one half of them by UPDATEs, each until its ACKs stop. A withdraws,
four times a second, one prefix of each half and one without a backup. An outside peer must lose the first two within 1.5 s of the third (P2).
CONTROL=1: nobody flaps."""

from speakers import *

DELAY_MS, FLAPPERS, ROUNDS, SLACK_S = 30, 12, 56, 1.5
NO_EXPORT = attribute(0xC0, 8, b"\xff\xff\xff\x01")
FLAPPED, UNTOUCHED, PLAIN = ([route(V4, f"{first}.{i}.0.0/24") for i in range(ROUNDS)] for first in (60, 61, 62))


def flap(flappers):
    while not os.environ.get("CONTROL"):
        for it in flappers:
            data = it.announcement(FLAPPED, NO_EXPORT, 3) + it.withdrawal(FLAPPED)
            while struct.unpack("i", fcntl.ioctl(it.socket, termios.TIOCOUTQ, bytes(4)))[0] < len(data) * DELAY_MS * 2.5:
                it.socket.send(data)
                time.sleep(0.001)
        time.sleep(0.001)


def check(lab):
    assert settle(lab)
    lab.fault("delay", DELAY_MS, "all", "port=nodes")
    gone = {}
    a, b = Speaker("198.18.1.1", [V4]), Speaker("198.19.0.2", [V4])
    outside = Speaker("198.18.1.3", [V4], seen=lambda _, key, __, found: found or gone.setdefault(key, time.monotonic()))
    flappers = [Speaker(f"198.19.2.{i + 1}", [V4]) for i in range(FLAPPERS)]
    a.send(a.announcement(FLAPPED + UNTOUCHED + PLAIN))
    b.send(b.announcement(FLAPPED + UNTOUCHED, NO_EXPORT, 3))
    assert wait_for(lambda: len(outside.table) == 3 * ROUNDS, 5)
    time.sleep(1)
    if not (child := os.fork()):
        flap(flappers)
        os._exit(0)
    for keys in zip(FLAPPED, UNTOUCHED, PLAIN):
        time.sleep(0.25)
        a.send(a.withdrawal(keys))
    wait_for(lambda: not outside.table, 20)
    os.kill(child, 9)
    assert not any(it.ended for it in (a, b, outside)), "a session ended"
    late = [max(gone.get(key, time.monotonic()) - gone[plain] for key, plain in zip(keys, PLAIN)) for keys in (FLAPPED, UNTOUCHED)]
    say(f"flapped prefixes went up to {late[0]:.2f} s after the plain ones, and untouched ones up to {late[1]:.2f} s")
    return [f"the flappers kept A's withdrawn routes alive for {max(late):.1f} s more"] * (max(late) > SLACK_S)


run_lab(check, config(outside='export = "any"', rest="[memory]\nbudget_mib = 1024\n"), seconds=90)
