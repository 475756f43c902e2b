#!/usr/bin/env python3
"""Bug 2424: after a hand-over and back, `history` lists the end of a session and a withdrawal that no peer has seen."""

import time

from reports import until
from speakers import V4, route, say
from upgrade import pair_of
from wiring import main

PREFIX = "12.0.0.0/24"


def check(net):
    pair, seen = pair_of(net, deferral_time=1), []
    pair.start()
    source, client = net.peer("198.19.0.1", [V4]), net.peer("198.19.0.2", [V4], seen=lambda *it: seen.append(it))
    source.send(source.announcement([route(V4, PREFIX)]))
    assert until(lambda: client.table, 10)
    assert not pair.hand_over() + pair.hand_over()
    time.sleep(1)
    assert len(seen) == 1 and not source.ended
    status, text = pair.old.do("history", PREFIX)
    say(text)
    assert status == 0
    return ["the history lists a withdrawal"] * ("withdrawn" in text)


main(check)
