#!/usr/bin/env python3
"""Bug 1944. STRATUS_SECOND_BIN is the last release. This command line must change its configuration.
A peer that was disabled there stays so after the hand-over, and that release takes the new history back."""

import pathlib

from disks import *
from upgrade import begin_with, pair_of

LEAKER, ADDED = "198.19.0.9", '\n[[peer]]\naddress = "198.18.2.{}"\ngroup = "clients"\n'
begin_with(os.path.abspath(os.environ.get("STRATUS_SECOND_BIN") or sys.exit(2)))


def check(net):
    def changes(side, last_byte):
        file = net.write("master.toml", pathlib.Path(side.file).read_text() + ADDED.format(last_byte))
        for verb in "diff", "apply":
            status, told = side.do("config", verb, file)
            say(told)
        return [f"`apply` fails: {told}"] * bool(status)

    pair = pair_of(net)
    pair.start()
    first, second = pair.old, pair.new
    if found := changes(first, 1):
        return found
    assert not first.do("peer", "disable", LEAKER)[0]
    found = pair.hand_over() or changes(second, 2) or pair.hand_over()
    return found or ["the peer was enabled"] * (LEAKER not in first.do("config", "show")[1]) or changes(first, 3)


wiring.main(check)
