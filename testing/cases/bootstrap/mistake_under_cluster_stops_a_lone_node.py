#!/usr/bin/env python3
"""A cluster of one stays down after a restart if its file has a syntax error anywhere between `[cluster]` and the next heading.

The lines `id` and `standalone = true` are flawless, and stand above the mistake. The node asks for `standalone = true`.

Promises: C2 (an error elsewhere in the file does not stop a node that has a saved configuration), O11.
CONTROL=1: the same mistakes under `[router]`."""

from disks import Plant
from wiring import CONTROL, main

MISTAKES = ["The nodes", "<<<<<<< HEAD", "node]]"]


def check(net):
    plant = Plant(net, 1)
    plant.found([0])
    text, found = plant.installed(0), []
    above = "asn = 65000\n" if CONTROL else "standalone = true\n"
    assert above in text
    for mistake in MISTAKES:
        plant.kill(0)
        plant.install(0, text.replace(above, f"{above}\n{mistake}\n", 1))
        plant.start(0)
        if not plant.connect("198.19.0.1", 15):
            plant.tell(0, "show", "cluster")
            found.append(f"no peer gets a session in 15 s with the line {mistake!r}")
    return found


main(check)
