#!/usr/bin/env python3
"""n3 has been removed, and runs on. After a loss of power n2 has a disk from a bench, where it was a pair with a namesake of n3. No link is cut. A rival takes nodes
that are "all cut off from the rest", and "no one disk decides which cluster this is" (docs/guarantees.md).

With `wiped` n3 boots with the others, and has an empty disk and its old file. With `secret` the bench had also removed a third node. With `early` the other two boot 8 s later.
CONTROL=1 leaves n3 off."""

from machines import *

BAD = "198.18.1.7"


def check(site):
    site.found([2, 3] + [0] * ("secret" in sys.argv))
    if "secret" in sys.argv:
        assert not site.do(2, "node", "remove", "n0")[0]
        site.kill(0)
        site.wipe(0)
    for _ in range(2):
        time.sleep(0.7)
        site.kill(2, 3)
        site.start(2, 3)
        assert site.settle(2)
    time.sleep(0.7)
    site.kill(2, 3)
    shutil.move(site.path(2, "data"), site.path(2, "bench"))
    site.wipe(3)
    site.found(range(4))
    assert not site.do(0, "node", "remove", "n3")[0] and not site.do(0, "peer", "disable", BAD)[0]
    for i in range(3):
        site.install(i, site.text(range(3)))
    time.sleep(1)
    site.kill(*range(4))
    if "wiped" in sys.argv:
        site.wipe(3)
    if not os.environ.get("CONTROL"):
        site.start(3)
    time.sleep(0 if "wiped" in sys.argv else 3)
    site.wipe(2)
    shutil.move(site.path(2, "bench"), site.path(2, "data"))
    site.start(2)
    time.sleep(8 * ("early" in sys.argv))
    site.start(0, 1)
    has_formed = site.settle(0, 20, whole=False)
    time.sleep(5)
    print(*site.lab.log("afresh|aside|founding a")[-4:], sep="\n")
    rivals = [f"n{i}" for i in range(4) if site.cluster(i) and BAD not in site.do(i, "config", "show")[1]]
    return [f"{rivals} serve the bench's configuration"] * bool(rivals) + ["n0 is in no cluster"] * (not has_formed)


on_site(check, nodes=4)
