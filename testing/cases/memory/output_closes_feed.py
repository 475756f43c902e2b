#!/usr/bin/env python3
"""Clients with export policies of their own stop reading, while a feed loads a table that takes 74% of the share for routes.
The feed must keep its session (P6), as it does in the control, CLIENTS=0.
"""

from common import *

CLIENTS, PERCENT = int(os.environ.get("CLIENTS", 200)), 74
GROUPS = "".join(
    f"""
[policy.out{n}]
default = "accept"
term = [{{ then = {{ med = {n} }} }}]
[group.own{n}]
role = "client"
hold_time = 0
export = "out{n}"
[[peer]]
address = "198.19.1.{n + 1}"
group = "own{n}"
"""
    for n in range(CLIENTS)
)


def used(lab, *parts):
    memories = [it["stats"]["memory"] for it in lab.ask("show", "cluster")["cluster"]["nodes"] if it.get("stats")]
    return max(100 * sum(it[f"{part}_bytes"] for part in parts) // it["routes_budget_bytes"] for it in memories)


def check(lab):
    feed, sent, clients, percent = Peer("198.18.1.1", keep=False), 0, None, 0
    communities = attribute(0xC0, 8, b"".join(struct.pack("!HH", 1, n) for n in range(200)))
    while not feed.ended and percent < PERCENT:
        if clients is None and percent >= 20:
            clients = [Peer(f"198.19.1.{n + 1}", keep=False, reads=False, buffer=4096) for n in range(CLIENTS)]
            time.sleep(3)
        for sent in range(sent + 1, sent + 401):
            route = b"\x18" + (0x100000 + sent * 37).to_bytes(3, "big")
            feed.send(update(feed.attributes(communities, path=[feed.asn, 100_000 + sent]), route))
        time.sleep(0.15)
        percent, buffers = used(lab, "adj_ribs_in", "shards", "loc_rib"), used(lab, "session_buffers")
        last = (percent, buffers) if not feed.ended else last
    wait_for(lambda: feed.ended, 3)
    peaks = lab.memory_mib("VmHWM")
    print(f"{sent} routes; they and the buffers last took {last}% of the share; peak MiB: {peaks}")
    complaints = [f"the feed's session ended: {feed.ended}"] * bool(feed.ended)
    return complaints + [f"nodes held {peaks} MiB of their 256"] * (max(peaks) > 256)


run(check, config(rest="[memory]\nbudget_mib = 256\n" + GROUPS))
