#!/usr/bin/env python3
"""Two upstreams send the same 10,000 prefixes, the second with 2 KB of communities on each. The first wins by IGP cost, and routes take under half of
their share of memory. The operator raises the first one's cost. Whatever `diff` and `apply` say, no session may end that they have not named (P7).
HOW=disable runs `peer disable` on the first instead. CONTROL=1 raises the cost too little to change the winner."""

from asking import *
from shares import SMALL, keys, rest

FIRST, SECOND, COUNT = "198.18.1.1", "198.18.1.2", 10_000


def check(lab):
    plain, long, client = Speaker(FIRST, [V4]), Speaker(SECOND, [V4]), Speaker("198.19.0.1", [V4])
    plain.send(b"".join(plain.announcement(keys(at, 100)) for at in range(0, 100_000, 100)))
    assert wait_for(lambda: len(client.table) == 100_000, 60)
    for n in range(COUNT):
        long.send(long.announcement(keys(n * 10, 1), attribute(0xC0, 8, b"".join(struct.pack("!HH", 1000 + it, n) for it in range(500)))))
    time.sleep(3)
    say(rest(lab))
    assert not long.ended
    if os.environ.get("HOW") == "disable":
        told = said(cli(lab, 0, "peer", "disable", FIRST))
    else:
        file = edited(lab, lambda it: it.replace(f'"{FIRST}" = 10', f'"{FIRST}" = {15 if CONTROL else 30}'))
        told = "\n".join(said(cli(lab, 0, "config", it, file)) for it in ("diff", "apply"))
    print(told)
    wait_for(lambda: long.ended, 8)
    print(*lab.log("session ended"), sep="\n")
    is_named = "May end" in told or SECOND in told
    return [f"{SECOND} lost its session, which was not named: {long.ended}"] * bool(long.ended and not is_named)


run_lab(check, config(rest=SMALL + f'[igp]\ncosts = {{ "{FIRST}" = 10, "{SECOND}" = 20 }}\n'), seconds=115)
