#!/usr/bin/env python3
"""FEEDS peers have the same PREFIXES, each with one attribute set, and clients are sent all paths. Route memory is far from half full.
Each peer then withdraws a tenth of its prefixes, chosen at random. Nobody announces anything.

The prefixes now differ in which paths they have, so each gets a decision of its own, with a copy of all attributes.
No peer may be closed: its table has shrunk (P6: no peer is closed while its own table only churns).

With CONTROL=1 each withdraws as many, but in one run, so that few decisions differ.
"""

import random
import time

from common import config, update, wait_for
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

FEEDS, PREFIXES, SIZE = setting("FEEDS", 32), setting("PREFIXES", 40_000), setting("SIZE", 400)


def table(n):
    marks = communities(n, SIZE)
    return b"".join(plain(client_address(n), v4(at, 500), marks) for at in range(0, PREFIXES, 500)) + update()


def withdrawals(n):
    draw, count = random.Random(n), PREFIXES // 10
    first = draw.randrange(PREFIXES - count)
    gone = range(first, first + count) if CONTROL else sorted(draw.sample(range(PREFIXES), count))
    return b"".join(update(withdrawn=b"".join(map(v4, gone[at : at + 500]))) for at in range(0, count, 500))


def check(lab):
    tables, gone = [table(n) for n in range(FEEDS)], [withdrawals(n) for n in range(FEEDS)]
    feeds = Crowd(map(client_address, range(FEEDS)), first=tables.__getitem__, actions={"withdraw": gone.__getitem__})
    client = Crowd([client_address(1000)], capabilities=bytes([69, 4, 0, 1, 1, 1]))
    client.order("connect")
    feeds.order("connect")
    time.sleep(8)
    say("percent of route memory:", route_memory(lab), feeds)
    assert feeds.count(feeds.UP) == FEEDS
    feeds.order("withdraw")
    if wait_for(lambda: feeds.count(feeds.UP) < FEEDS, 10):
        time.sleep(4)
    say("percent of route memory:", route_memory(lab), feeds)
    print(*(it[:220] for it in lab.log("session ended")[:2]), sep="\n")
    lost = FEEDS - feeds.count(feeds.UP)
    return [f"{lost} of {FEEDS} peers were closed after they only withdrew routes"] * bool(lost)


run_lab(check, config(f"add_path.send = {FEEDS}\n", rest="[memory]\nbudget_mib = 512\n"), seconds=90)
