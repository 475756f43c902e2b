#!/usr/bin/env python3
"""A feed's table takes 44% of the share for routes. It is away for 40 s, in which another feed loads. It then comes back with
exactly the table that it had, which would fill 79% of the share.

It must keep its session ("nor does a return to what it was allowed before [count], while a sixteenth stays free. That holds also if its
session had ended meanwhile, on every node that has run since it last had those routes").
CONTROL=1: the other feed loads a quarter of its table before the first leaves, so the share has been 52% full."""

from shares import *


def check(lab):
    first, other = Speaker("198.18.1.1", [V4]), Speaker("198.18.1.2", [V4])
    parts = [table(first, at, 10_000) for at in range(0, 270_000, 10_000)]
    first.send(b"".join(parts))
    other.send(table(other, 1_000_000, 60_000 * CONTROL))
    say("loaded:", rest(lab))
    first.hang_up()
    time.sleep(38)
    other.send(table(other, 1_000_000, 220_000))
    say("the other alone:", rest(lab))
    first = Speaker(first.address, [V4])
    for part in parts:
        first.send(part)
        time.sleep(0.08)
    say("the first has sent the same again:", rest(lab))
    print(*lab.log("session ended.*resources"), sep="\n")
    return [f"{it.address} lost its session: {it.ended}" for it in (first, other) if it.ended]


run_lab(check, config(rest=named(1, 2) + SMALL), seconds=120)
