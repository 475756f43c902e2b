#!/usr/bin/env python3
"""Behind a link of 1 Mbit/s, rsyslog gets the start of a backlog again and again, and never a later event.

rsyslog is stopped while 4,000 sessions come and go, which makes 8,000 events of the 8,192 that may wait. It is then started again.
The backlog is about 1.2 MB, which takes 10 s. It and one later event must arrive within 60 s. CONTROL=1 leaves the link fast.
"""

import os
import time

from connectors_lib import Syslog, until
from speakers import say
from wiring import CONTROL, main


def check(net):
    log = Syslog(net)
    if not CONTROL:
        net.sh(None, f"tc qdisc add dev log-eth0 root tbf rate {os.environ.get('RATE', '1mbit')} burst 16k latency 100ms")
    log.stop()
    log.flap(int(os.environ.get("FLAPS", "4000")))
    time.sleep(2)
    log.start()
    say("rsyslog runs again")
    time.sleep(3)
    log.flap(1)
    has_come = until(lambda: time.sleep(0.5) or log.has_flap(log.flaps), 60)
    numbers = log.numbers()
    say(f"rsyslog has {len(numbers)} messages under {len(set(numbers))} numbers; the highest is {max(numbers)}")
    print(*net.log("syslog server"), sep="\n")
    return ["after 60 s, rsyslog lacks the end of the backlog and every later event"] * (not has_come)


main(check, seconds=175)
