#!/usr/bin/env python3
"""A spare for n4 was tried on a bench, with the names n1, n3 and n4, and was restarted there. It is put into the running cluster of five with the real file, and stays
out. Later n0 and n2, the leader, are paused for 3 s. "Sessions go on if the same processes regain" a majority within the hold time, and "no one disk decides which
cluster this is" (docs/guarantees.md).

With `late` the spare starts during the pause. CONTROL=1 leaves the spare switched off."""

from machines import *

BAD = "198.18.1.7"
IS_CONTROL = bool(os.environ.get("CONTROL"))


def read(site, i):
    return open(site.path(i, "data/state"), "rb").read()


def put(site, i, disk):
    site.wipe(i)
    os.mkdir(site.path(i, "data"))
    with open(site.path(i, "data/state"), "wb") as file:
        file.write(disk)


def tried(site, bench):
    """The disk of the last node of a cluster on a bench, which was restarted once."""
    site.found(bench)
    time.sleep(1)
    site.kill(*bench)
    site.start(*bench)
    assert site.settle(bench[0])
    time.sleep(1)
    site.kill(*bench)
    disk = read(site, bench[-1])
    list(map(site.wipe, bench))
    return disk


def check(site):
    bench = [1, 3, 4]
    disk = tried(site, bench)
    site.found(range(5))
    assert not site.do(0, "peer", "disable", BAD)[0]
    clients = [Speaker(f"198.19.0.{i}") for i in range(1, 9)]
    site.kill(4)
    put(site, 4, disk)
    if not IS_CONTROL and "late" not in sys.argv:
        site.start(4)
    time.sleep(8)
    assert re.search("led by n[02]", site.tell(0, "show", "cluster")[1])
    paused = 0, 2
    site.signal(signal.SIGSTOP, *paused)
    time.sleep(0.5)
    if not IS_CONTROL and "late" in sys.argv:
        site.start(4)
    time.sleep(2.5)
    site.signal(signal.SIGCONT, *paused)
    time.sleep(15)
    print(*site.lab.log("afresh|aside|founding a"), sep="\n")
    for i in 0, 3:
        site.tell(i, "show", "cluster")
    ended = [it.ended for it in clients if it.ended]
    is_lost = BAD not in site.do(3, "config", "show")[1]
    return ["n3 is out, or has the bench's configuration"] * is_lost + [f"{len(ended)} of 8 sessions ended: {set(ended)}"] * bool(ended)


on_site(check, nodes=5)
