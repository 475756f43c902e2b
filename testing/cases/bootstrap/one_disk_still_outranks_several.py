#!/usr/bin/env python3
"""One node comes back with a disk from a bench, and two or more sound disks have a confirmed change. "No one disk decides which cluster this is. [...] Only if it
is one disk against one, as in a cluster of two, can nothing tell which is the stranger" (docs/guarantees.md).

By default two nodes of five are gone, and `cluster recover` is run on the other three. With `pair` the bench had n3 and n4, and those boot 8 s before the other three.
CONTROL=1 empties the spare's disk."""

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


def change_and_stop(site, members):
    site.found(members)
    assert not site.do(0, "peer", "disable", BAD)[0]
    time.sleep(1)
    site.kill(*members)


def verdict(site):
    if not site.settle(0, 25, whole=False):
        print(*site.lab.log("WARN founding.*m0.log")[-1:])
        return ["n0 is in no cluster"]
    time.sleep(2)
    print(*site.lab.log("aside"), sep="\n")
    site.tell(0, "show", "cluster")
    return ["one disk has outranked the sound ones: the confirmed change is not in force"] * (BAD not in site.do(0, "config", "show")[1])


def check(site):
    story = (sys.argv[1:] or ["recover"])[0]
    members = list(range(5))
    disk = tried(site, [3, 4] if story == "pair" else members)
    change_and_stop(site, members)
    site.wipe(members[-1]) if IS_CONTROL else put(site, members[-1], disk)
    if story == "pair":
        site.start(3, 4)
        time.sleep(8)
        site.start(0, 1, 2)
    else:
        # The bench's record may be the only copy of something, so it is given up only on request.
        assert not site.recover(0, "n2", "n3", words=["--discard-newer"])[0]
        site.give_id(1, 4)
        site.start(0, 1, 4)
    return verdict(site)


on_site(check, nodes=5)
