#!/usr/bin/env python3
"""Sessions that flap in turn keep another peer's withdrawn routes alive for as long as they like, and have everybody's input held for seconds.

Nodes are 10 ms apart (DELAY). Client B has NO_EXPORT backups to A's prefixes. 400 clients (POOL) have a still worse NO_EXPORT path to the first of those. Every 12 ms (GAP) the
oldest of them resets its session, connects again and announces that path, so each flaps once in 5 s. A withdraws the first prefix, and later the second, which no flapper has touched.
An outside peer must lose each within 3 s (P2). The wait of a bystander's announcements is printed too.
CONTROL=1: each flapper's path is to a prefix of its own. LENGTH=3 makes it tie with B's, and END=fin has the flappers close in good order."""

import collections, contextlib

from speakers import *

ENV = os.environ.get
DELAY_MS, POOL, GAP_S, WATCH_S = int(ENV("DELAY", 10)), int(ENV("POOL", 400)), float(ENV("GAP", 0.012)), float(ENV("WATCH", 40))
FIRST, SECOND = route(V4, "60.0.0.0/24"), route(V4, "61.0.0.0/24")
NO_EXPORT = attribute(0xC0, 8, b"\xff\xff\xff\x01")


def flap(announcement):
    def connect(address):
        it = socket.socket()
        it.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        it.bind((address, 0))
        it.setblocking(False)
        it.connect_ex((SERVICE, 179))
        caps = bytes([1, 4, 0, 1, 0, 1]) + struct.pack("!BBI", 65, 4, OUR_AS)
        head = struct.pack("!BHH4s", 4, OUR_AS, 90, socket.inet_aton(address))
        return it, message(1, head + bytes([len(caps) + 2, 2, len(caps)]) + caps) + message(4) + announcement(address)

    sockets, opening, began = {}, collections.deque(), time.monotonic()
    closing = collections.deque(maxlen=15)
    for turn in range(int((WATCH_S + 30) / GAP_S)):
        time.sleep(max(0, began + turn * GAP_S - time.monotonic()))
        if old := sockets.pop((turn + 20) % POOL, None):
            if ENV("END") == "fin":
                with contextlib.suppress(OSError):
                    old.shutdown(socket.SHUT_WR)
                closing.append(old)
            else:
                old.close()
        at = turn % POOL
        opening.append(connect(f"198.19.{2 + at // 250}.{1 + at % 250}"))
        sockets[at] = opening[-1][0]
        if len(opening) > 8:
            it, data = opening.popleft()
            try:
                it.send(data)
            except OSError:
                pass


def check(lab):
    assert settle(lab)
    lab.fault("delay", DELAY_MS, "all", "port=nodes")
    changed = {}
    a, b, bystander = Speaker("198.18.1.1", [V4], hold=3), Speaker("198.19.0.2", [V4], hold=3), Speaker("198.18.1.2", [V4], hold=3)
    outside = Speaker("198.18.1.3", [V4], hold=3, seen=lambda _, key, __, found: changed.update({key: time.monotonic()}))
    a.send(a.announcement([FIRST, SECOND]))
    b.send(b.announcement([FIRST, SECOND], NO_EXPORT, 3))
    assert wait_for(lambda: len(outside.table) == 2, 5)
    if not (child := os.fork()):
        flap(lambda address: b.announcement([route(V4, "62.%s.%s.0/24" % tuple(address.split(".")[2:])) if ENV("CONTROL") else FIRST], NO_EXPORT, int(ENV("LENGTH", 5))))
        os._exit(0)
    time.sleep(POOL * GAP_S + 1)
    began, sent = time.monotonic(), {}
    for turn in range(int(WATCH_S * 5)):
        if key := {0: FIRST, 10: SECOND}.get(turn):
            sent[key] = time.monotonic()
            a.send(a.withdrawal([key]))
        sent[key := route(V4, f"70.{turn >> 8}.{turn & 255}.0/24")] = time.monotonic()
        bystander.send(bystander.announcement([key]))
        time.sleep(0.2)
        if turn > 25 and FIRST not in outside.table and SECOND not in outside.table:
            break
    stopped = time.monotonic()
    os.kill(child, 9)
    wait_for(lambda: all(changed.get(key, 0) > at for key, at in sent.items()), 30)
    waits = {key: changed[key] - at if changed.get(key, 0) > at else float("inf") for key, at in sent.items()}
    first, second = waits.pop(FIRST), waits.pop(SECOND)
    say(f"the flapping ended {stopped - began:.1f} s after A's first withdrawal")
    say(f"withdrawn after {first:.2f} s, and the untouched prefix after {second:.2f} s; a bystander's announcements took up to {max(waits.values()):.2f} s")
    found = [f"{it.address}: {it.ended}" for it in (a, b, bystander, outside) if it.ended]
    return found + [f"A's withdrawn route to {name} stayed for {it:.1f} s" for name, it in (("the flapped prefix", first), ("an untouched prefix", second)) if it > 3]


run_lab(check, config(outside='export = "any"', rest="[memory]\nbudget_mib = 1024\n"), seconds=WATCH_S + 80)
