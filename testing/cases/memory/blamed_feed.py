#!/usr/bin/env python3
"""An honest feed has a table with attribute sets of 700 bytes, and a peer of another group makes the node short of memory.
Only that peer may be closed.

blamed_feed.py churn: clients are sent two paths. The peer gives its worse paths ten sets, more slowly than the feed replaces its own.
blamed_feed.py flaps: the same, but the feed does not churn. It has other routes in common with a second feed, and those keep flapping.
blamed_feed.py hidden: the peer hides the feed behind better paths, takes the room that is left, and withdraws those paths.
blamed_feed.py reimport: the peer floods with losing paths while import policy changes. It must be closed in time.
"""

from common import *

PREFIXES, PER_SET = (80_000, 1) if sys.argv[1] == "hidden" else (300_000, 10)
KIND = sys.argv[1]
REST = """
[memory]
budget_mib = 512

[group.customers]
role = "ebgp"
hold_time = 9
import = "any"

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


def announce(peer, attributes, numbers):
    for at in range(0, len(numbers), 500):
        nlri = b"".join(map(prefix, numbers[at : at + 500]))
        peer.send(update(attributes, nlri) if attributes else update(withdrawn=nlri))


def send_set(feed, first, turn=0):
    attributes = feed.attributes(communities(turn, 160), path=[feed.asn, 100_000 + first])
    announce(feed, attributes, range(first, first + PER_SET))


def junk(peer, first, count):
    for number in range(first, first + count):
        route = b"\x20" + (0xC8000000 + number * 37).to_bytes(4, "big")
        peer.send(update(peer.attributes(communities(0, 160), path=[peer.asn, 100_000 + number]), route))


def flaps(lab, feed, other):
    second = Peer("198.18.1.2", keep=False)
    numbers = range(PREFIXES, PREFIXES + 5000)

    def routes(peer):
        sets = (peer.attributes(communities(0, 160), path=[peer.asn, 100_000 + it]) for it in numbers)
        return b"".join(map(update, sets, map(prefix, numbers)))

    gone = b"".join(update(withdrawn=prefix(it)) for it in numbers)
    turns = [(second, routes(second)), (feed, routes(feed)), (second, gone), (feed, gone)]

    def flap():
        while not feed.ended and not other.ended:
            for peer, messages in turns:
                peer.send(messages)
                time.sleep(0.06)

    background(flap)
    churn(lab, feed, other, 0)


def churn(lab, feed, other, replaced=60):
    announce(other, other.attributes(path=[other.asn, 7, 8, 9]), range(PREFIXES))
    time.sleep(8)
    sets = ((first, turn) for turn in range(1, 99) for first in range(0, PREFIXES, PER_SET))
    for kind in range(PER_SET):
        for at in range(kind, PREFIXES, 2000):
            numbers = range(at, min(at + 2000, PREFIXES), PER_SET)
            announce(other, other.attributes(communities(kind, 1), path=[other.asn, 7, 8, 9]), numbers)
            for _ in range(replaced):
                send_set(feed, *next(sets))
            time.sleep(0.02)
            if feed.ended or other.ended:
                return


def hidden(lab, feed, other):
    announce(other, other.attributes(), range(PREFIXES))
    time.sleep(5)
    first = 0
    while max(used(lab)) < 72 and not other.ended:
        junk(other, first, 1000)
        first += 1000
        time.sleep(0.2)
    print("with the feed hidden:", used(lab))
    announce(other, b"", range(PREFIXES))


def reimport(lab, feed, other):
    def change():
        for turn in range(400):
            text = open(f"{lab.files}/stratus.toml").read()
            text += f"\n[[policy.any.term]]\nmatch = {{ community = ['9:{turn}'] }}\nthen = {{ action = 'reject' }}\n"
            open(f"{lab.files}/draft.toml", "w").write(text)
            applied = lab.on(0, STRATUS, "config", "apply", "--force", f"{lab.files}/draft.toml")
            assert applied.returncode == 0, applied.stderr

    background(change)
    time.sleep(1)
    attributes = lambda number: other.attributes(communities(0, 200), path=[other.asn, 7, 100_000 + number])
    for number in range(PREFIXES):
        announce(other, attributes(number), [number])
    wait_for(lambda: other.ended, 10)


def check(lab):
    client, feed, other = Peer("198.19.0.1"), Peer("198.18.1.1", keep=False), Peer("198.18.1.66", keep=False)
    for first in range(0, PREFIXES, PER_SET):
        send_set(feed, first)
    assert wait_for(lambda: len(client.routes) == PREFIXES, 90), len(client.routes)
    time.sleep(3)
    print("percent of the share for routes, with the feed alone:", used(lab))
    globals()[KIND](lab, feed, other)
    wait_for(lambda: feed.ended, 8)
    percent, peaks = used(lab), lab.memory_mib("VmHWM")
    print("in the end:", percent, "and peak MiB:", peaks, "and the other peer's session:", other.ended or "is up")
    complaints = [f"the honest feed's session ended: {feed.ended}"] * bool(feed.ended)
    complaints += [f"routes take {percent}% of their share"] * (max(percent) > 100)
    complaints += [f"nodes held {peaks} MiB of their 512"] * (max(peaks) > 512)
    return complaints + [f"the client's session ended: {client.ended}"] * bool(client.ended)


run(check, config(clients="add_path.send = 2" * (KIND in ("churn", "flaps")), rest=REST))
