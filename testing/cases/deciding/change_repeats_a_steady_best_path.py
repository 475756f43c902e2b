#!/usr/bin/env python3
"""One source has the best path to 2,000 prefixes, and never changes it. Another keeps changing its worse paths to them, 2,000 in a second.
One group takes two paths. Three clients of another, which take one and keep up, have nothing to learn.
Their export policy is then changed ten times, in a term that matches no route, and each change is over before the next.
They may be sent no UPDATE. There is no fault.

CONTROL=1 leaves the changes out. HOW=import or HOW=costs changes those instead. PATHS=1 has no group take two paths."""

from asking import *

ENV = os.environ.get
HOW, PREFIXES, PATHS = ENV("HOW", "export"), 2000, int(ENV("PATHS", 2))
REST = f"""
[policy.out]
default = "accept"
term = [{{ match = {{ community = ["64999:1"] }}, then = {{ action = "reject" }} }}]

[policy.in]
default = "accept"
term = [{{ match = {{ community = ["64998:1"] }}, then = {{ action = "reject" }} }}]

[igp]
costs = {{ "192.0.2.77" = 1, "192.0.2.78" = 9 }}

[group.two]
role = "client"
{"add_path.send = 2" * (PATHS > 1)}

[[peer]]
address = "198.19.8.0/24"
group = "two"
"""


def check(lab):
    best, worse = Speaker("198.19.0.1", [V4]), Speaker("198.19.0.2", [V4])
    got = []
    clients = [Speaker(f"198.19.0.{n}", [V4], seen=lambda peer, key, _, found: got.append((peer.address, bool(found)))) for n in (3, 4, 5)]
    keys = [(V4, bytes([24, 16, n % 256, n // 256])) for n in range(PREFIXES)]
    best.send(b"".join(best.announcement(keys[at : at + 500], length=1) for at in range(0, PREFIXES, 500)))
    assert until(lambda: all(len(it.table) == PREFIXES for it in clients), 20)
    tables = [repr(sorted(it.table.items())) for it in clients]

    def churn():
        for n in range(10**9):
            at = n * 10 % PREFIXES
            worse.send(worse.announcement(keys[at : at + 10], attribute(0xC0, 8, struct.pack("!I", n)), 5))
            time.sleep(0.005)

    background(churn)
    time.sleep(2)
    got.clear()
    pattern = dict(export=r"(64999:)\d+", costs=r'(192.0.2.77" = )\d+').get(HOW, r"(64998:)\d+")
    for n in range(2, 12):
        if not CONTROL:
            file = edited(lab, lambda it: re.sub(pattern, rf"\g<1>{n}", it))
            assert cli(lab, 0, "config", "apply", "--force", file).returncode == 0 and not lab.unfinished_change()
        time.sleep(1)
        say("routes sent so far:", len(got))
    assert tables == [repr(sorted(it.table.items())) for it in clients] and not any(it.ended for it in (best, worse, *clients))
    counts = [got.count((it.address, True)) for it in clients]
    return [f"the clients were sent {counts} announcements that changed nothing, and {len(got) - sum(counts)} withdrawals"] * bool(got)


run_lab(check, config('export = "out"\nimport = "in"', rest=REST), seconds=120)
