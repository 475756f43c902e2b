#!/usr/bin/env python3
"""Two feeds send large tables at once. End-of-RIB must follow all that was saved before it was due.

HOW=blackout loses the whole cluster first, so the client, which has graceful restart, holds all the routes and drops those that End-of-RIB passes.
HOW=join only connects the client once both tables are acknowledged. BUSY=1 adds a third peer that floods on.
With BUSY=mute that peer, which has no graceful restart, sends no End-of-RIB and only changes one route twice each second.
HIDDEN=1 first gives each prefix a worse path that no peer may be sent. CONTROL=1 sends one table after the other."""

import os
import struct
import time

from asking import metric
from common import HOLD_S, attribute, background, config, update, wait_for
from speakers import V4, Speaker, run_lab, say, settle

ENV = os.environ.get
HOW, PREFIXES = ENV("HOW", "blackout"), int(ENV("PREFIXES", "400000"))
NO_ADVERTISE = attribute(0xC0, 8, bytes.fromhex("ffffff02"))


class Router(Speaker):
    """Keeps what it is sent for later, so that it never lags."""

    def __init__(self, address, **options):
        self.bodies = []
        super().__init__(address, [V4], patience=2, **options)

    def _take(self, body):
        self.ends_of_rib.append(len(self.bodies)) if len(body) == 4 else self.bodies.append(body)

    def table_of(self, octet, count, med=0, more=b""):
        keys = [(V4, struct.pack("!I", (24 << 24) + (octet << 16) + n)) for n in range(count)]
        more += attribute(0x80, 4, struct.pack("!I", med))
        return b"".join(self.announcement(keys[at : at + 50], more) for at in range(0, count, 50))

    def flood(self, *tables):
        while all(map(self.send, tables)):
            time.sleep(ENV("BUSY") == "mute")

    def routes_before_end_of_rib(self):
        fields = (it[4 + int.from_bytes(it[2:4], "big") :] for it in self.bodies[: self.ends_of_rib[0]] if it[:2] == b"\0\0")
        return len({field[at : at + 4] for field in fields for at in range(0, len(field), 4) if field[at + 1] < 80})


def connect(host, restart=60):
    for _ in range(200):
        try:
            return Router(f"198.19.0.{host}", restart=restart)
        except OSError:
            time.sleep(0.2)
    raise TimeoutError(host)


def load(feeds, tables):
    jobs = []
    for feed, table in zip(feeds, tables):
        jobs.append(background(feed.send, table + update()))
        time.sleep(5 * bool(ENV("CONTROL")))
    assert wait_for(lambda: not any(it.is_alive() for it in jobs) and all(it.acknowledged() for it in feeds), 60)


def check(lab):
    assert settle(lab)
    feeds = [connect(1), connect(2)]
    tables = [feed.table_of(octet, PREFIXES) for feed, octet in zip(feeds, (16, 48))]
    if HOW == "blackout":
        client = connect(9)
        load(feeds, tables)
        time.sleep(5)
        lab.fault("kill", "all")
        time.sleep(HOLD_S + 1)
        for it in (*feeds, client):
            it.hang_up(True)
        lab.fault("restart", "all")
        client, feeds = connect(9), [connect(1), connect(2)]
    if ENV("HIDDEN"):
        hider = connect(4)
        load([hider], [b"".join(hider.table_of(octet, PREFIXES, 9, NO_ADVERTISE) for octet in (16, 48))])
        time.sleep(4)
    if ENV("BUSY"):
        busy = connect(3, None)
        busy.send(update() * (ENV("BUSY") != "mute"))
        background(busy.flood, *(busy.table_of(80, 1 if ENV("BUSY") == "mute" else 100_000, med) for med in (1, 2)))
    load(feeds, tables)
    saved = time.monotonic()
    if HOW == "join":
        client = connect(9)
    if not wait_for(lambda: client.ends_of_rib, 30):
        return [f"no End-of-RIB came in 30 s, but {len(client.bodies)} UPDATEs; peers awaited: {metric(lab, 0, 'restart_awaited_peers')}; the session's end: {client.ended}"]
    say(f"End-of-RIB came {time.monotonic() - saved:.2f} s after both tables were saved")
    missing = 2 * PREFIXES - client.routes_before_end_of_rib()
    return [f"End-of-RIB passed {missing} of {2 * PREFIXES} saved routes"] * bool(missing)


run_lab(check, config("graceful_restart = true"), seconds=150)
