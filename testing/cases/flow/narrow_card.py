#!/usr/bin/env python3
"""One node of five has a card of 30 Mbit/s, and 20 clients are sent 3.7 MB of routes each, four times over. That node
should be taken out, once and alone, and return when its card is wide again.

MBIT_S sets the speed, and NODE=leader picks the leader. NODE=all is the control: nobody is taken out."""

from common import *

WHO = os.environ.get("NODE", "follower")
COMMUNITIES = b"".join(struct.pack("!I", 70_000 + n) for n in range(600))


def check(lab):
    cluster = lambda: lab.ask("show", "cluster")["cluster"]
    assert wait_for(lambda: time.sleep(1) or cluster()["settled"], 60)
    source, clients = Peer("198.19.0.1"), [Peer(f"198.19.0.{n}") for n in range(2, 22)]
    node = (int(cluster()["leader"][1:]) + (WHO != "leader")) % 5
    lab.fault("throttle", os.environ.get("MBIT_S", 30), "all" if WHO == "all" else node)
    for turn in range(1, 5):
        began = time.monotonic()
        for n in range(1500):
            communities = attribute(0xC0, 8, struct.pack("!I", n) + COMMUNITIES)
            source.send(update(source.attributes(communities), bytes([24, 16 + turn, n // 200, n % 200])))
        wait_for(lambda: all(it.ended or len(it.routes) == 1500 * turn for it in clients), 30)
        print(f"the routes took {time.monotonic() - began:.1f} s")
    time.sleep(8)
    print(*lab.log("lead|out of service"), sep="\n")
    out = [re.search(r'node="n(\d+)', it)[1] for it in lab.depositions()]
    faults = [f"these were taken out: {out}"] * (out != [str(node)] * (WHO != "all"))
    faults += ["it has returned with its narrow card"] * (WHO != "all" and is_whole(cluster()))
    lab.fault("heal")
    faults += ["it has not returned"] * (not wait_for(lambda: time.sleep(0.5) or is_whole(cluster()), 20))
    return faults + [it.ended for it in clients + [source] if it.ended]


def is_whole(cluster):
    return all(it["state"] == "up" for it in cluster["nodes"])


run(check, config(), nodes=5)
