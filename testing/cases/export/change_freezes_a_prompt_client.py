#!/usr/bin/env python3
"""A change of import policy takes some 15 s, as the nodes are 30 ms apart. A feed connects meanwhile, and announces 256 prefixes. Their best path
is then withdrawn, so the best is a client's own, and that client's withdrawals wait. Another peer changes an unrelated prefix ten times a second.

"Routes keep flowing meanwhile": that client, which reads at once, must go on getting those changes. CONTROL=1: the new feed announces nothing."""

from operating import *

REST = '[policy.in]\ndefault = "accept"\nterm = [{ match.community = ["64999:1"], then.action = "reject" }]\n'
REST += '[policy.out]\nterm = [{ match.prefix = ["128.0.0.0/1 le 32"], then.action = "accept" }]\n'


def check(lab):
    keys = list({shard_of(n): (V4, b"\x10" + n.to_bytes(2, "big")) for n in range(0x8000, 0xC000)}.values())
    probe, times = route(V4, "203.0.113.0/24"), {}
    seen = lambda peer, key, *_: key == probe and times.setdefault(peer, []).append(time.monotonic())
    client, bystander = [Speaker(f"198.19.0.{n}", [V4], hold=30, seen=seen) for n in (1, 2)]
    feed, prober = [Speaker(f"198.18.1.{n}", [V4], hold=30) for n in (1, 2)]
    feed.send(feed.announcement(keys))
    client.send(client.announcement(keys, length=3))
    assert wait_for(lambda: len(client.table) == len(keys), 10)
    lab.fault("delay", int(ENV("DELAY", 30)), "all", "port=nodes")

    def keep_probing():
        for n in range(10_000):
            prober.send(prober.announcement([probe], tag(n)))
            time.sleep(0.1)

    background(keep_probing)
    time.sleep(2)
    began = time.monotonic()
    apply(lab, edited(lab, lambda text: text.replace("64999:1", "64999:2")))
    late = Speaker("198.18.1.3", [V4], hold=30)
    CONTROL or late.send(late.announcement(keys, length=5))
    time.sleep(0.5)
    feed.send(feed.withdrawal(keys))
    found = lab.unfinished_change()
    say(f"the change took {time.monotonic() - began:.1f} s")
    time.sleep(2)
    pause = lambda all: max((b - a, a - began) for a, b in zip(all, all[1:] + [time.monotonic()]) if b > began)
    say("the longest pause, and its start: client %.1f s at %.1f, bystander %.1f s at %.1f" % (*pause(times[client]), *pause(times[bystander])))
    found += ["the client's table is wrong"] * (set(client.table) != {probe})
    return found + [f"the client was sent no change for {it:.1f} s" for it in pause(times[client])[:1] if it > 2]


run_lab(check, both_versions(clients='export = "out"', rest=REST, hold=30).replace('import = "any"', 'import = "in"'), seconds=90)
