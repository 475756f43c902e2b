#!/usr/bin/env python3
"""A feed always has 9,000 routes, and replaces 12,000 a second, so that the least budget cannot remember all that it has withdrawn.
Nine clients stop reading, three at a time. After 55 s one node pauses for 4 s. Then they read on.

None may be closed (P1, P6), and each must get the right table. FAULT is pause, partition, kill or drain. Control: FAULT=none."""

from speakers import *

FAULT = os.environ.get("FAULT", "pause")
REPAIRS = {"pause": ("resume", 1), "partition": ("heal",), "kill": ("restart", 1), "drain": ("undrain", 1)}


def block(n):
    return [(V4, b"\x20" + struct.pack("!I", (16 << 24) + (n * 300 + it) * 4099 % (1 << 30))) for it in range(300)]


def check(lab):
    feed, clients = Speaker("198.18.1.1", [V4]), [Speaker(f"198.19.0.{it + 1}", [V4], buffer=4096) for it in range(9)]
    count, is_over = [0], threading.Event()

    def churn():
        began = time.monotonic()
        while not is_over.wait(began + count[0] / 40 - time.monotonic()):
            n = count[0]
            feed.send(feed.announcement(block(n)) + (feed.withdrawal(block(n - 30)) if n >= 30 else b""))
            count[0] += 1

    churner = background(churn)
    for first in (0, 3, 6):
        time.sleep(3)
        for it in clients[first : first + 3]:
            it.reads = False
    time.sleep(46)
    if FAULT != "none":
        lab.fault(FAULT, 1)
        time.sleep(4)
        lab.fault(*REPAIRS[FAULT])
    assert settle(lab)
    time.sleep(5)
    is_over.set()
    churner.join()
    for it in clients:
        it.reads = True
    due = {key for n in range(count[0] - 30, count[0]) for key in block(n)}
    wrong = lambda: [it.address for it in clients if not it.ended and it.table.keys() != due]
    wait_for(lambda: time.sleep(0.5) or not wrong(), 30)
    print(*lab.log("session ended|for want of memory"), sep="\n")
    return [f"{it.address} lost its session: {it.ended}" for it in [feed, *clients] if it.ended] + [f"{it} has a wrong table" for it in wrong()]


run_lab(check, config(rest="[memory]\nbudget_mib = 256\n"))
