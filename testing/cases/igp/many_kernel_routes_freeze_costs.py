#!/usr/bin/env python3
"""`many_kernel_routes_freeze_costs.py [answer|memory]`: `igp.kernel_table` has more prefixes than a budget of 256 MiB admits.

No document names that limit, which is 16,384 prefixes at this budget.

answer: each node has 20,000 routes of BIRD's. One of two PEs is then lost on all nodes. The client should follow within 30 s,
        or else `show igp` should give the true reason. It says that no node has any route of the IGP.
memory: each node has 1,200,000, as when its BIRD also exports a full table, and a peer sends 250,000 routes. No node may pass its budget.

With CONTROL=1 the nodes have 10,000 routes.
"""

import sys

from plant import until
from stress_lib import *
from wiring import CONTROL, main

ROW = (sys.argv[1:] or ["answer"])[0]
SIZE, BUDGET = 10_000 if CONTROL else {"answer": 20_000, "memory": 1_200_000}[ROW], 256
IGP = '[igp]\nkernel_table = {}\ntrack = ["192.0.0.0/24"]\n'.format


def check(net):
    rig = Rig(net, CLIENTS("") + IGP(254) * (ROW == "answer"), BUDGET)
    cluster, line = rig.cluster, "route add {} via 10.1.0.200 proto bird metric {} table {}\n".format
    pes = "".join(line(f"192.0.0.{n}/32", 10 * n, it) for n in (1, 2) for it in (254, 100))
    batch = net.write("batch", pes + "".join(line(f"{20 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24", 32, 100) for n in range(SIZE)))
    for it in [background(net.sh, f"n{i}", f"ip -batch {batch}") for i in cluster.all]:
        it.join()
    for n in (1, 2):
        rig.connect(f"198.19.0.{n}").send(reach(v4(1), hop=0xC0000000 + n))
    client = rig.connect(client_address(0))
    exit_of = lambda: client.table.get((V4, v4(1)), {}).get(0, {}).get(3, b"")[3:]
    assert until(lambda: exit_of() == b"\1", 10)
    if ROW == "memory":
        source = rig.connect("198.19.0.3")
        source.send(table(250_000, first=16))
        assert until(source.acknowledged, 30)
    status, said = cluster.apply(rig.text(CLIENTS("") + IGP(100)), "--allow-loss")
    assert not status, said
    used = cluster.cpu_s()
    time.sleep(20 if ROW == "memory" else 3)
    rig.note(f"{cluster.cpu_s() - used:.0f} processor seconds")
    if ROW == "memory":
        peak = max(cluster.memory_mib("VmHWM"))
        return [f"a node took {peak} MiB of {BUDGET}"] * (peak > BUDGET) + rig.harm()
    for i in cluster.all:
        net.sh(f"n{i}", "ip route del 192.0.0.1/32 table 100")
    has_followed = until(lambda: exit_of() == b"\2", 31)
    answer = cluster.do("show", "igp")[1].splitlines()[0]
    say("the client has followed:", has_followed, "|", answer)
    return [f"the lost PE stays best, and `show igp` says: {answer}"] * (not has_followed and "no node has a route" in answer)


main(check, 170)
