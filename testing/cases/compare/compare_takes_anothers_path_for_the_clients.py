#!/usr/bin/env python3
"""`compare --with --to B` takes another peer's path for B's own, and deletes it from the old reflector's table.

The upstream X peers with the reflector and with the client B, which passes X's route on with its next hop unchanged.
FRR and Stratus both prefer the path from eBGP, and send it to B. `compare` says that only Stratus does, and fails.

HOW=tiers: A and B are lower reflectors that both reflect one router's route, with the same ORIGINATOR_ID. Likewise.
HOW=hidden: Stratus has no session with X, and so sends B nothing, while FRR sends X's path. `compare` says they agree.

Promises: I5, I1.
CONTROL=1 gives B's path a next hop and an originator of its own."""

from migration import *

HOW, TEXT, PREFIX = os.environ.get("HOW"), frr(), "16.0.0.0/24"


def reflected(originator, cluster):
    return attribute(0x80, 9, socket.inet_aton(originator)) + attribute(0x80, 10, socket.inet_aton(cluster))


def check(lab):
    with old_reflector(lab, TEXT):
        tables, own = [], "192.0.2.2" if CONTROL else "192.0.2.1"
        for connect in (to_old, to_new):
            a, b = map(connect, (A, B))
            a.send(announcement(a, "17.0.0.0/24"))
            if HOW == "tiers":
                a.send(announcement(a, PREFIX, path=[64001], hop="192.0.2.1", more=reflected("192.0.2.1", A)))
            elif HOW != "hidden" or connect is to_old:
                x = connect(X)
                x.send(announcement(x, PREFIX, hop="192.0.2.1"))
            time.sleep(1)
            b.send(announcement(b, PREFIX, path=[64001], hop=own, more=reflected(own, B) * (HOW == "tiers")))
            assert wait_for(lambda b=b: b.table, 10)
            quiet([b])
            tables.append(table(b))
        print("FRR sends B", tables[0], "\nStratus sends B", tables[1])
        differ = tables[0] != tables[1]
        assert differ == (HOW == "hidden")
        done = compare(lab, "--with", OLD, "--source", WATCHER, "--to", B)
        assert "agree" in done.stdout, done.stderr
        return [f"B's tables {'differ' if differ else 'are the same'}, and `compare` says: {done.stdout.strip()}"] * (differ != (PREFIX in done.stdout))


run(check, imported(TEXT)[0], seconds=90)
