#!/usr/bin/env python3
"""A policy's or term's name with control characters passes `config check`, and commands print it as it is.

So `config diff` of somebody else's file can erase its own lines from the reviewer's terminal. What peers send is escaped.

Promise: C9 in spirit. It is row 1.21 of the admitted faults.
Cause: names are not checked, and the diff joins the keys of a path unquoted.
CONTROL=1: the name is plain."""

from disks import *

NAME = "in" if CONTROL else "in\\u001b[1A\\u001b[2K"


def check(net):
    plant = Plant(net)
    plant.found([0, 1, 2])
    text = plant.text(plant.machines, f'[policy."{NAME}"]\ndefault = "accept"\n')
    told = plant.do(0, "config", "diff", net.write("next.toml", text))[1]
    say(repr(told))
    return ["`config diff` prints an escape sequence from the file"] * ("\x1b" in told)


main(check)
