#!/usr/bin/env python3
"""The deciding thread of a node that has just restarted stands still for 8 s, as on a starved machine. The node must then join, and not exit."""

import time

from common import wait_for
from speakers import (
    both_versions,
    cluster,
    freeze,
    run_lab,
    say,
    settle,
    standard_load,
    threads_of,
)


def check(lab):
    # The distance makes the join last long enough to be hit.
    lab.fault("delay", 10, "all", "port=nodes")
    assert settle(lab)
    standard_load(3, rate=100, prefixes=1000).start()
    time.sleep(2)
    lab.fault("crash", 0)
    lab.fault("restart", 0)
    pid = lab.pids()[0]
    assert wait_for(lambda: "worker-1" in threads_of(pid).values(), 5)
    go_on = freeze(next(tid for tid, name in threads_of(pid).items() if name == "worker-1"))
    time.sleep(8)
    go_on()
    has_joined = settle(lab, 10)
    say("it is shown as", cluster(lab)["nodes"][0]["state"])
    return lab.log("thread is stuck") + ["it has not joined"] * (not has_joined)


run_lab(check, both_versions(), 3, ["--threads", 4], seconds=90)
