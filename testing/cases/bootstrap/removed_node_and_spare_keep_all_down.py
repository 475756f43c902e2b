#!/usr/bin/env python3
"""The cluster is n0 to n3, and n4 was removed, but its machine still boots. A spare for n0 was tried on a bench with the names n0, n4 and n5, and restarted there. It is put in with
the real file, and stays out. Then the power fails, and those two boot 8 s before the others. The cluster forms "although one disk may be empty, old, corrupt or full", "no one disk decides", and "a removed node
cannot keep a cluster from forming" (docs/guarantees.md). NODES=5 has five members. CONTROL=1 leaves the removed machine off, and CONTROL=2 empties the spare's disk."""

from machines import *

BAD, CONTROL, NODES = "198.18.1.7", os.environ.get("CONTROL"), int(os.environ.get("NODES", 4))
MEMBERS, REMOVED = list(range(NODES)), NODES
BENCH = [0, REMOVED, REMOVED + 1]


def check(site):
    site.found(BENCH)
    time.sleep(1)
    site.kill(*BENCH)
    site.start(*BENCH)
    assert site.settle(0)
    time.sleep(1)
    site.kill(*BENCH)
    spare = shutil.copy(site.path(0, "data/state"), site.path(0, "tried"))
    list(map(site.wipe, BENCH))
    site.found(MEMBERS + [REMOVED])
    assert not site.do(1, "node", "remove", f"n{REMOVED}")[0]
    assert not site.do(1, "peer", "disable", BAD)[0]
    for i in MEMBERS:
        site.install(i, site.text(MEMBERS))
    time.sleep(2)
    site.kill(0, *[REMOVED] * (CONTROL == "1"))
    site.wipe(0)
    if CONTROL != "2":
        os.mkdir(site.path(0, "data"))
        shutil.copy(spare, site.path(0, "data/state"))
    site.start(0)
    time.sleep(10)
    site.tell(1, "show", "cluster")
    machines = MEMBERS + [REMOVED] * (CONTROL != "1")
    site.kill(*machines)
    say("the power returns")
    early = [i for i in machines if i in (0, REMOVED)]
    site.start(*early)
    time.sleep(float(os.environ.get("LATER", 8)))
    site.start(*[i for i in machines if i not in early])
    is_formed = wait_for(lambda: time.sleep(0.5) or site.cluster(1), 45)
    time.sleep(3)
    for i in 1, 0:
        site.tell(i, "show", "cluster")
    print(*site.lab.log("aside|founding|in no cluster")[-8:], sep="\n")
    shown = {i: site.do(i, "config", "show") for i in machines}
    foreign = [f"n{i}" for i, (status, text) in shown.items() if not status and BAD not in text]
    return ["no cluster has formed after 45 s"] * (not is_formed) + [f"{foreign} serve the bench's configuration"] * bool(foreign)


on_site(check, nodes=NODES + 2)
