#!/usr/bin/env python3
"""Clients are sent the best two paths. An honest feed has sent its table, with attribute sets of 700 bytes, and is silent.
A peer of another group announces worse paths to the same prefixes, all alike. Later it gives them ten short sets in
turn, which adds no route and hardly a byte to its own table, and makes ten decisions of each of the feed's. Only that
peer may be closed: the feed must keep its session, and the client the feed's routes.
"""

from common import *

PREFIXES, PER_SET = 300_000, 10
REST = """
[memory]
budget_mib = 512

[group.customers]
role = "ebgp"
hold_time = 9
import = "any"
max_prefixes = 400000

[[peer]]
address = "198.18.1.66"
group = "customers"
"""


def prefix(number):
    return b"\x18" + (0x100000 + number * 37).to_bytes(3, "big")


def communities(kind, count):
    return attribute(0xC0, 8, b"".join(struct.pack("!HH", kind + 1, n) for n in range(count)))


def used(lab):
    memories = [it["stats"]["memory"] for it in lab.ask("show", "cluster")["cluster"]["nodes"] if it.get("stats")]
    parts = "adj_ribs_in_bytes", "shards_bytes", "loc_rib_bytes", "session_buffers_bytes"
    return [100 * sum(it[part] for part in parts) // it["routes_budget_bytes"] for it in memories]


def check(lab):
    client, feed, other = Peer("198.19.0.1"), Peer("198.18.1.1", keep=False), Peer("198.18.1.66", keep=False)
    for first in range(0, PREFIXES, PER_SET):
        attributes = feed.attributes(communities(0, 160), path=[feed.asn, 100_000 + first])
        feed.send(update(attributes, b"".join(map(prefix, range(first, first + PER_SET)))))
    assert wait_for(lambda: len(client.routes) == PREFIXES, 90), len(client.routes)
    time.sleep(3)
    print("percent of the share for routes, with the feed alone:", used(lab))
    sent = 0
    for at in range(0, PREFIXES, 500):
        other.send(update(other.attributes(path=[other.asn, 7, 8, 9]), b"".join(map(prefix, range(at, at + 500)))))
    time.sleep(8)
    print("and with the other peer's paths, which all share one set:", used(lab))
    for kind in range(PER_SET):
        attributes = other.attributes(communities(kind, 1), path=[other.asn, 7, 8, 9])
        numbers = range(kind, PREFIXES, PER_SET)
        for at in range(0, len(numbers), 500):
            message = update(attributes, b"".join(map(prefix, numbers[at : at + 500])))
            sent += other.send(message) * len(message)
    wait_for(lambda: feed.ended, 30)
    time.sleep(5)
    print(f"the other peer sent {sent >> 10} KiB, and its session:", other.ended or "is up")
    print(*lab.log("held down|hold-down|holding"), sep="\n")
    complaints = [f"the honest feed's session ended: {feed.ended}"] * bool(feed.ended)
    foreign = sum(socket.inet_aton(other.address) in it for it in list(client.routes.values()))
    print(f"the client has {len(client.routes)} prefixes, {foreign} of them through the other peer")
    return complaints + [f"the client's session ended: {client.ended}"] * bool(client.ended)


run(check, config(clients="add_path.send = 2", rest=REST))
