#!/usr/bin/env python3
"""All three nodes run. Some clients are slow to read a large table, and some have stopped reading, when `cluster stop --force` is run.
Their Ceases wait behind what they have not taken. No peer may be left to its hold timer, and the command must say if any got no Cease.
"""

from speakers import *


def check(lab):
    assert settle(lab)
    source, quick = Speaker("198.19.1.1", hold=90), Speaker("198.19.1.2", hold=90)
    slow = [Speaker(f"198.19.2.{i + 1}", hold=90, buffer=16384) for i in range(12)]
    for n, it in enumerate(slow):
        it.reads, it.rate = n % 2 == 0, 20_000
    padding = lambda n: attribute(0xC0, 8, struct.pack("!HH", 61000, n) + b"".join(struct.pack("!HH", 61001, i) for i in range(200)))
    source.send(b"".join(source.announcement([route(V4, f"16.{n >> 8}.{n & 255}.0/24")], padding(n)) for n in range(5000)))
    assert wait_for(lambda: len(quick.table) == 5000, 20)
    time.sleep(1)
    done = lab.on(int(os.environ.get("ASK", 0)), STRATUS, "cluster", "stop", "--force")
    say(done.returncode, done.stdout, done.stderr)
    assert wait_for(lambda: time.sleep(0.1) or not lab.pids(), 5)
    for it in slow:
        it.reads, it.rate = True, 0
    peers = [source, quick, *slow]
    wait_for(lambda: all(it.ended for it in peers), 3)
    print([it.ended for it in peers])
    left, ceased = sum(not it.ended for it in peers), [it.ended == "NOTIFICATION 6/2" for it in peers]
    found = [f"{left} of {len(peers)} peers wait for their hold timers"] * bool(left) + ["a quick peer got no Cease"] * (not all(ceased[:2]))
    return found + ["the command does not say that some got no Cease"] * (not all(ceased) and "Cease" not in done.stdout)


run_lab(check, both_versions(hold=90))
