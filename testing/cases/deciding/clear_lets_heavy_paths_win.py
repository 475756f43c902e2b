#!/usr/bin/env python3
"""Two upstreams send the same 10,000 prefixes, the second with 2 KB of communities on each. The first wins by IGP cost, and routes take under half of
their share of memory. The operator runs `peer clear` on the first. No other session may end that the command has not named (P7).
CONTROL=1 clears a client, which must be done without a word of other sessions."""

from asking import *
from shares import SMALL, keys, rest

FIRST, SECOND, CLIENT = "198.18.1.1", "198.18.1.2", "198.19.0.1"


def check(lab):
    plain, long, client = Speaker(FIRST, [V4]), Speaker(SECOND, [V4]), Speaker(CLIENT, [V4])
    plain.send(b"".join(plain.announcement(keys(at, 100)) for at in range(0, 100_000, 100)))
    assert wait_for(lambda: len(client.table) == 100_000, 60)
    for n in range(10_000):
        long.send(long.announcement(keys(n * 10, 1), attribute(0xC0, 8, b"".join(struct.pack("!HH", 1000 + it, n) for it in range(500)))))
    time.sleep(3)
    say(rest(lab))
    assert not long.ended
    done = cli(lab, 0, "peer", "clear", CLIENT if CONTROL else FIRST)
    print(said(done))
    assert done.returncode == 0
    wait_for(lambda: long.ended, 8)
    print(*lab.log("session ended"), sep="\n")
    if "May end" in said(done):
        return ["a client that has sent nothing was said to put others at risk"] * CONTROL
    return [f"{SECOND} lost its session, which was not named: {long.ended}"] * bool(long.ended)


run_lab(check, config(rest=SMALL + f'[igp]\ncosts = {{ "{FIRST}" = 10, "{SECOND}" = 20 }}\n'), seconds=115)
