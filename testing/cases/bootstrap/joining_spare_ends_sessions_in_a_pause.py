#!/usr/bin/env python3
"""A spare for n0 was tried on a bench with the names n0, n2, n3 and n4, where n4 was removed, and the rest restarted. It is put into the running cluster of three with the real file, and stays
out. 20 s later n1, which does not lead, is paused for 3 s. "Sessions go on if the same processes regain" a majority within the hold time, and "no one disk decides which
cluster this is" (docs/guarantees.md). CONTROL=1 leaves the spare switched off, and CONTROL=2 removes no node on the bench."""

from machines import *

BAD, CONTROL = "198.18.1.7", os.environ.get("CONTROL")


def check(site):
    bench = [0, 2, 3]
    site.found(bench + [4] * (CONTROL != "2"))
    if CONTROL != "2":
        assert not site.do(0, "node", "remove", "n4")[0]
        site.kill(4)
    for _ in range(2):
        time.sleep(1)
        site.kill(*bench)
        site.start(*bench)
        assert site.settle(0)
    time.sleep(1)
    site.kill(*bench)
    spare = shutil.copy(site.path(0, "data/state"), site.path(0, "tried"))
    list(map(site.wipe, bench))
    site.found(range(3))
    assert not site.do(0, "peer", "disable", BAD)[0]
    clients = [Speaker(f"198.19.0.{i}") for i in range(1, 9)]
    site.kill(0)
    shutil.copy(spare, site.path(0, "data/state"))
    if CONTROL != "1":
        site.start(0)
    time.sleep(20)
    assert "led by n2" in site.tell(1, "show", "cluster")[1] and not any(it.ended for it in clients)
    site.signal(signal.SIGSTOP, 1)
    time.sleep(3)
    site.signal(signal.SIGCONT, 1)
    time.sleep(15)
    print(*site.lab.log("afresh|aside|not joining|founding a")[-12:], sep="\n")
    site.tell(1, "show", "cluster")
    ended = [it.ended for it in clients if it.ended]
    return [f"{len(ended)} of 8 sessions ended: {set(ended)}"] * bool(ended)


on_site(check, nodes=5)
