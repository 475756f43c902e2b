#!/usr/bin/env python3
"""Three feeds have sent a large table. A node is drained, and while the others read its shards a script begins to apply changes of import policy,
one every 0.3 s (GAP) for 20 s, in a term that matches nothing. Another peer changes one prefix in each shard ten times a second.

"Routes keep flowing meanwhile": no prefix may stand still for 7 s. CONTROL=1 begins the changes 6 s later, when the shards have been read."""

from operating import *

TABLE = int(ENV("TABLE", 800_000))
REST = '[policy.in]\ndefault = "accept"\nterm = [{ match.community = ["64999:1"], then.action = "reject" }]\n'
REST += '[policy.probes]\nterm = [{ match.prefix = ["128.0.0.0/2 le 32"], then.action = "accept" }]\n'


def check(lab):
    bulk = [(V4, b"\x18" + (0x100000 + n * 7).to_bytes(3, "big")) for n in range(TABLE)]
    keys = list({shard_of(n): (V4, b"\x10" + n.to_bytes(2, "big")) for n in range(0x8000, 0xC000)}.values())
    feeds = [Speaker(f"198.18.1.{n}", [V4], hold=30) for n in (1, 2, 3)]
    for it in feeds:
        it.send(b"".join(it.announcement(bulk[n : n + 10], tag(n), n % 3) for n in range(0, TABLE, 10)))
    assert wait_for(lambda: all(it.acknowledged() for it in feeds), 60)
    last, pauses = {}, {}

    def seen(_, key, *__):
        now = time.monotonic()
        pauses[key], last[key] = max(pauses.get(key, 0), now - last.get(key, now)), now

    def probe():
        for n in range(10_000):
            prober.send(prober.announcement(keys, tag(n)))
            time.sleep(0.1)

    prober, client = Speaker("198.18.1.9", [V4], hold=30), Speaker("198.19.0.1", [V4], hold=30, seen=seen)
    lab.fault("delay", int(ENV("DELAY", 2)), "all", "port=nodes")
    background(probe)
    time.sleep(2)
    assert settle(lab)
    leader = number(cluster(lab)["leader"])
    victim = (leader + 1) % 3
    pauses.clear()
    background(lambda: cli(lab, "node", "drain", f"n{victim}", node=leader))
    time.sleep(float(ENV("AFTER", 0.1)) + 6 * CONTROL)
    began = time.monotonic()
    n = 2
    while time.monotonic() < began + float(ENV("SECS", 20)):
        n += 1
        at = time.monotonic()
        file = edited(lab, lambda text: text.replace("64999:1", f"64999:{n}"))
        apply(lab, file, node=leader)
        time.sleep(max(0, at + float(ENV("GAP", 0.3)) - time.monotonic()))
    say(n - 2, "changes")
    assert wait_for(lambda: time.sleep(0.2) or not json.loads(cli(lab, "--json", "config", "diff", file, node=leader).stdout)["underway"], 60)
    time.sleep(1)
    late = [it for it in pauses.values() if it > 7]
    say(f"the change took {time.monotonic() - began - 1:.1f} s; the longest pause of a prefix was {max(pauses.values()):.1f} s")
    return [f"{len(late)} of {len(keys)} prefixes stood still for 7 to {max(late):.1f} s" for _ in late[:1]] + [client.ended] * bool(client.ended)


run_lab(check, both_versions(clients='export = "probes"', rest=REST, hold=30).replace('import = "any"', 'import = "in"'), seconds=200)
