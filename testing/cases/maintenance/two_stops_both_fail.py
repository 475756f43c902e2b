#!/usr/bin/env python3
"""Two operators run `cluster stop --force` at the same moment, on two nodes of five, one other of which is paused. The command is to say which nodes
it stops, and which did not answer and must be stopped by hand. At least one of the two must be told so.

CONTROL=1: only one operator does."""

from machines import *


def check(site):
    site.found(list(range(5)))
    site.signal(signal.SIGSTOP, 4)
    assert site.settle(0, whole=False)
    answers, machines = [], [0] if os.environ.get("CONTROL") else [0, 1]
    for it in [background(lambda i: answers.append(site.tell(i, "cluster", "stop", "--force")), i) for i in machines]:
        it.join()
    time.sleep(2)
    say("still there:", list(filter(site.is_running, range(5))))
    return ["the cluster stopped, but each command failed, and none named n4"] * all(status for status, _ in answers)


on_site(check, nodes=5)
