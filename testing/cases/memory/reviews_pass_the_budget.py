#!/usr/bin/env python3
"""480 new clients (CLIENTS) on three nodes with 256 MiB read more slowly than a feed changes 1,000 routes. The table has 64,000 further routes (ROUTES).
While most clients are in their first table, one `config apply` changes the MED that export gives those. No node fails.
DRAIN=1 drains a node first. OWN=1 CLIENTS=150 gives each client an export policy of its own, which refuses those routes until the change.

No node may take more than its budget. CONTROL=1 changes a term that matches no route instead."""

from operating import *

CLIENTS, ROUTES, BUDGET, RATE = int(ENV("CLIENTS", 480)), int(ENV("ROUTES", 64_000)), 256, int(ENV("RATE", 100_000))
key = lambda n: (V4, bytes([24]) + n.to_bytes(3, "big"))
shard = lambda it: shard_of(int.from_bytes(it[1:3], "big"))
STEADY = [it for it in map(key, range(0x100000, 0x7F0000, 5)) if shard(it[1]) < 32][:ROUTES]
CHURNED = [key(0x100001 + 4915 * n) for n in range(1000)]
POLICY = """[policy.out]
default = "accept"
[[policy.out.term]]
match = { community = ["1:1"] }
then = { med = 10, action = "accept" }
[[policy.out.term]]
match = { community = ["1:2"] }
then = { med = 20, action = "accept" }
"""
if ENV("OWN"):
    OWN = """[policy.p{n}]
default = "accept"
term = [{{ match.community = ["2:{n}"], then.action = "reject" }}, {{ match.community = ["1:1"], then.action = "reject" }}]
[group.g{n}]
role = "client"
hold_time = 180
export = "p{n}"
[[peer]]
address = "198.19.1.{n}/32"
group = "g{n}"
"""
    POLICY += "".join(OWN.format(n=1 + n) for n in range(CLIENTS)).replace('role = "client"', 'role = "client"\npassive = true')


class Client(Speaker):
    has_end, credit, routes = False, 0, 0

    def _take(self, body):
        self.has_end |= len(body) == 4
        self.credit += len(body)
        if self.credit > RATE / 4:
            time.sleep(self.credit / RATE)
            self.credit = 0
        self.routes += 2000 < len(body) < 2100


def check(lab):
    feed, version, padding = Speaker("198.19.0.1", [V4], hold=180), [0], attribute(0xC0, 200, bytes(2000))

    def change(key):
        version[0] += 1
        return feed.announcement([key], attribute(0xC0, 32, struct.pack("!III", 65000, 0, version[0])) + padding)

    def churn(draw=random.Random(1)):
        while feed.send(b"".join(map(change, draw.sample(CHURNED, 8)))):
            time.sleep(0.05)

    feed.send(b"".join(feed.announcement(STEADY[n : n + 800], tag(1)) for n in range(0, len(STEADY), 800)) + b"".join(map(change, CHURNED)))
    time.sleep(2)
    ENV("DRAIN") and cli(lab, "node", "drain", "n2").check_returncode()
    background(churn)
    clients = [Client(f"198.19.{1 + n // 250}.{1 + n % 250}", [V4], hold=180, buffer=32 << 10, patience=20) for n in range(CLIENTS)]
    inside = lambda: sum(it.routes > 50 and not it.has_end for it in clients)
    state = lambda: say(f"in their first table {inside()}, End-of-RIB {sum(it.has_end for it in clients)}, ended {sum(bool(it.ended) for it in clients)}, MiB {lab.memory_mib()}")
    assert wait_for(lambda: time.sleep(1) or state() or inside() > 0.6 * CLIENTS or any(it.ended for it in clients), 120), "too few in their first table"
    before = lab.memory_mib("VmHWM")
    old, new = ('"2:' if CONTROL else '"1:', '"3:') if ENV("OWN") else ("med = 20" if CONTROL else "med = 10", "med = 30")
    apply(lab, edited(lab, lambda text: text.replace(old, new)))
    for _ in range(12):
        time.sleep(2)
        state()
    peak = lab.memory_mib("VmHWM")
    say(f"peak MiB before the change {before}, and after {peak}")
    print(*lab.log("out of service|giving up|ERROR|panic|resources|memory")[:8], sep="\n")
    ended = [it.ended for it in (feed, *clients) if it.ended]
    return [f"nodes took {peak} MiB of a budget of {BUDGET}"] * (max(peak) > BUDGET) + [f"{len(ended)} sessions ended: {set(ended)}"] * bool(ended)


run_lab(check, both_versions('export = "out"', rest=POLICY + f"[memory]\nbudget_mib = {BUDGET}\n", hold=180), seconds=220)
