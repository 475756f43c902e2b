#!/usr/bin/env python3
"""FEEDS silent feeds have the same PREFIXES, each with one attribute set of 1,200 bytes, and take a few percent of route memory.
Clients are sent all paths. A peer of another group then announces those prefixes, each with a small attribute set of its own.

Every prefix now has a decision of its own, with a copy of every feed's attributes. Only the newcomer may be closed for that (P6):
no peer is closed for another's growth while its own table only churns.

With CONTROL=1 the feeds' sets have 900 bytes, and there are a third more prefixes. The newcomer is then closed, and no feed.
"""

import struct
import time

from common import attribute, config, update, wait_for
from limits_lib import (
    CONTROL,
    Crowd,
    client_address,
    communities,
    plain,
    route_memory,
    setting,
    v4,
)
from speakers import run_lab, say

FEEDS, SIZE = setting("FEEDS", 15), 900 if CONTROL else 1200
PREFIXES = setting("PREFIXES", 21_000) * 1200 // SIZE
NEWCOMER = "198.19.200.1"
REST = f'[memory]\nbudget_mib = 512\n[group.other]\nrole = "client"\nhold_time = 9\n[[peer]]\naddress = "{NEWCOMER}"\ngroup = "other"\n'


def table(n):
    marks = communities(n, SIZE)
    return b"".join(plain(client_address(n), v4(at, 500), marks) for at in range(0, PREFIXES, 500)) + update()


def check(lab):
    own = b"".join(plain(NEWCOMER, v4(n), attribute(0xC0, 8, struct.pack("!I", 0x70000000 + n))) for n in range(PREFIXES))
    feeds, newcomer = Crowd(map(client_address, range(FEEDS)), first=table), Crowd([NEWCOMER], first=lambda _: own)
    client = Crowd([client_address(1000)], capabilities=bytes([69, 4, 0, 1, 1, 1]))
    client.order("connect")
    feeds.order("connect")
    time.sleep(6)
    say("percent of route memory:", route_memory(lab), feeds)
    assert feeds.count(feeds.UP) == FEEDS
    newcomer.order("connect")
    wait_for(lambda: feeds.count(feeds.UP) < FEEDS or newcomer.count(newcomer.CLOSED), 15)
    time.sleep(3)
    say("feeds", feeds, "newcomer", newcomer)
    print(*(it[:220] for it in lab.log("session ended")[:2]), sep="\n")
    lost = FEEDS - feeds.count(feeds.UP)
    return [f"{lost} of {FEEDS} silent feeds were closed for another peer's routes"] * bool(lost)


run_lab(check, config(f"add_path.send = {FEEDS + 1}\n", rest=REST), seconds=90)
