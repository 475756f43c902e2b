#!/usr/bin/env python3
"""All five nodes are restored from backups, to be rid of later changes. n3 is switched on late, and so misses a change that the other four confirm. After a loss
of power n4 has its disk from before the restore, and n2 boots 6 s after the rest. Three disks of five have the change. A record "from before a fresh start or a
restore [...] is set aside and kept if half of the disks have another history" (docs/guarantees.md). CONTROL=1 has n3 running for the change.

With `release`, which needs OLD_STRATUS to be a program of an earlier protocol, n2 of three has a bench's disk, and n1, which was down for the change, runs that
program for the first 6 s after the loss of power. CONTROL=1 leaves n1 off for that time."""

from machines import *

BAD = "198.18.1.7"
IS_CONTROL = bool(os.environ.get("CONTROL"))


def earlier():
    return os.environ.get("OLD_STRATUS") or os._exit(2)


def read(site, i):
    return open(site.path(i, "data/state"), "rb").read()


def put(site, i, disk):
    site.wipe(i)
    os.mkdir(site.path(i, "data"))
    with open(site.path(i, "data/state"), "wb") as file:
        file.write(disk)


def tried(site, bench, program=STRATUS):
    """The disk of the last node of a cluster on a bench, which was restarted once."""
    site.found(bench, program=program)
    time.sleep(1)
    site.kill(*bench)
    site.start(*bench, program=program)
    assert site.settle(bench[0])
    time.sleep(1)
    site.kill(*bench)
    disk = read(site, bench[-1])
    list(map(site.wipe, bench))
    return disk


def verdict(site):
    if not site.settle(0, 25, whole=False):
        print(*site.lab.log("WARN founding.*m0.log")[-1:])
        return ["n0 is in no cluster"]
    time.sleep(2)
    print(*site.lab.log("aside"), sep="\n")
    site.tell(0, "show", "cluster")
    return ["one disk has outranked the sound ones: the confirmed change is not in force"] * (BAD not in site.do(0, "config", "show")[1])


def check_release(site):
    disk = tried(site, [0, 1, 2])
    site.found(range(3))
    time.sleep(1)
    site.kill(1)
    assert site.settle(0, whole=False) and not site.do(0, "peer", "disable", BAD)[0]
    site.kill(0, 2)
    put(site, 2, disk)
    if not IS_CONTROL:
        site.start(1, program=earlier())
    site.start(0, 2)
    time.sleep(6)
    site.kill(1)
    site.start(1)
    return verdict(site)


def check(site):
    everybody = range(5)
    site.found(everybody)
    time.sleep(1)
    backups = [read(site, i) for i in everybody]
    for last in 20, 21:
        site.kill(*everybody)
        site.start(*everybody)
        assert site.settle(0) and not site.do(0, "peer", "disable", f"198.18.1.{last}")[0]
        time.sleep(1)
    site.kill(*everybody)
    disk = read(site, 4)
    for i in everybody:
        put(site, i, backups[i])
    site.start(0, 1, 2, 4, *[3] * IS_CONTROL)
    assert site.settle(0, whole=IS_CONTROL) and not site.do(0, "peer", "disable", BAD)[0]
    time.sleep(1)
    site.kill(*everybody)
    put(site, 4, disk)
    site.start(0, 1, 3, 4)
    time.sleep(6)
    site.start(2)
    return verdict(site)


on_site(check_release if "release" in sys.argv else check, nodes=5)
