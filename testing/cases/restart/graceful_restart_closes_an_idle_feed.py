#!/usr/bin/env python3
"""A feed restarts gracefully and sends the same table again, and another feed, which has long been idle, is closed for growth.

Five BGP-LS feeds load in turn until route memory is 82% full, and rest for 40 s. The first resets its connection, returns a second
later, and sends its table unchanged. The last feed gets Cease "out of resources", as its routes "went on growing", and is held down
for 300 s. FAMILY=ipv4 uses unicast, and GOALS says how full each feed leaves the memory.

With NEWCOMER=N another peer then adds N times 500 links.

Promises: G22, G24, H3.

CONTROL=1: the table is sent again on the same session.
"""

import os
import struct
import time

from common import config
from connectors import LINK_STATE, Producer, connect, tlv
from shares import CONTROL, SMALL, percents, rest, table
from speakers import V4, run_lab, say, settle

FAMILY = V4 if os.environ.get("FAMILY") == "ipv4" else LINK_STATE
GOALS = [int(it) for it in os.environ.get("GOALS", "45,62,72,78,82").split(",")]
FEEDS = [f"198.19.8.{n + 1}" for n in range(len(GOALS))]
NEWCOMER = "198.19.8.99"


def dial(address):
    if FAMILY == V4:
        feed = connect(address, hold=90, restart=120)
        return feed, lambda first, percent: table(feed, first * 4000, percent * 4000)
    it = Producer(address, hold=90, restart=120)

    def link(n):
        key = it.nlri(2, n // 8 + 1, tlv(257, it.name(n // 8 + 2 + n % 8)) + tlv(259, struct.pack("!I", n)))
        return it.announcement(key, it.metric(10) + tlv(1098, struct.pack("!I", n) * 30))

    return it.peer, lambda first, percent: b"".join(map(link, range(first * 500, (first + percent) * 500)))


def check(lab):
    assert settle(lab)
    feeds, tables, sent = [], [], 0
    for address, goal in zip(FEEDS, GOALS):
        (feed, part), whole = dial(address), b""
        while (lacking := min(goal - max(percents(lab)), 16)) > 0:
            whole += (data := part(sent, lacking))
            sent += lacking
            assert feed.send(data), feed.ended
            rest(lab)
        feed.end_of_rib(FAMILY)
        feeds.append(feed), tables.append(whole)
    time.sleep(int(os.environ.get("IDLE", "40")))
    say(rest(lab))
    assert not any(it.ended for it in feeds)
    if not CONTROL:
        feeds[0].hang_up(True)
        time.sleep(1)
        feeds[0] = dial(FEEDS[0])[0]
    feeds[0].send(tables[0])
    feeds[0].end_of_rib(FAMILY)
    time.sleep(6)
    if os.environ.get("NEWCOMER"):
        assert not any(it.ended for it in feeds)
        newcomer, part = dial(NEWCOMER)
        newcomer.send(part(sent, int(os.environ["NEWCOMER"])))
        time.sleep(3)
    print(rest(lab), *lab.log("held down"), sep="\n")
    return [f"{it.address} was closed: {it.ended}" for it in feeds if it.ended]


REST = '[policy.none]\ndefault = "reject"\n' + "".join(f'[[peer]]\naddress = "{it}"\ngroup = "clients"\n' for it in (*FEEDS, NEWCOMER))
TEXT = config('families = ["ipv4", "bgp-ls"]\ngraceful_restart = true\nexport = "none"', rest=SMALL + REST)
run_lab(check, TEXT.replace("hold_time = 9", "hold_time = 90"), seconds=240)
