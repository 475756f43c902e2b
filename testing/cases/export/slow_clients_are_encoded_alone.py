#!/usr/bin/env python3
"""One node has 120 clients and 300,000 routes. For 24 s the clients all read more slowly than a feed changes those, so they come into a closing pass. After a lull they read the rest.
They are in one update group and keep in step, so each byte of that should cost the node about what a byte of their first table did. If it costs over three times
as much, it is encoded for each alone, and at Kestrel's size the return of all peers then takes over 30 s (P3)."""

import select

from common import *

CLIENTS, SETS, SET, SETS_PER_S, SECONDS, RATE = 120, 60_000, 5, 8000, 24, 250_000


def check(lab):
    feed, room = Peer("198.18.1.1", keep=False), bytearray(1 << 20)
    blocks = [b"".join(b"\x18" + (0x100000 + n * 32 + it).to_bytes(3, "big") for it in range(SET)) for n in range(SETS)]
    change = lambda numbers: feed.send(b"".join(update(feed.attributes(attribute(0x80, 4, struct.pack("!I", n))), blocks[n * 7919 % SETS]) for n in numbers))
    cpu = lambda: sum(map(int, proc(lab.pids()[0], "stat").rsplit(")")[-1].split()[11:13])) / os.sysconf("SC_CLK_TCK")

    def read(most):
        ready, _, _ = select.select([it.socket for it in clients], [], [], 0.5)
        return sum(it.recv_into(room, min(most, len(room))) for it in ready)

    def read_all():
        return sum(iter(lambda: read(len(room)) or read(len(room)), 0))

    change(range(SETS))
    time.sleep(3)
    before = cpu()
    clients = [Peer(f"198.19.0.{it + 1}", ipv6=False, reads=False, buffer=256 << 10) for it in range(CLIENTS)]
    table = read_all()
    usual = (cpu() - before) / table
    began, done = time.monotonic(), SETS
    for tick in range(10 * (SECONDS + 5)):
        change(range(done, done := done + SETS_PER_S // 10 * (tick < 10 * SECONDS)))
        read(RATE // 10)
        time.sleep(max(0, began + (tick + 1) / 10 - time.monotonic()))
    before, taken = cpu(), read_all()
    assert taken > table / 4
    cost = (cpu() - before) / taken
    print(f"{table >> 20} MiB of first tables at {usual * 1e9:.1f} ns a byte, and {taken >> 20} MiB of changes at {cost * 1e9:.1f}")
    assert not any(it.ended for it in (feed, *clients))
    return [f"a byte of changes cost {cost / usual:.1f} times as much as one of a first table"] * (cost > 3 * usual)


run(check, config(), nodes=1, seconds=150)
