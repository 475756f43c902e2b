#!/usr/bin/env python3
"""Six clients read more slowly than a feed changes its routes. They have long had End-of-RIB, take no path ids, and ask for no refresh.
One `config apply` changes their export policy in a term that matches no route. No node fails.

No client may be sent a route that it holds. CONTROL=1 leaves the change out."""

from operating import *

KEYS = [(V4, bytes([24]) + (0x100000 + 53 * n).to_bytes(3, "big")) for n in range(20_000)]
POLICY = '[policy.out]\ndefault = "accept"\n[[policy.out.term]]\nmatch = { community = ["64999:1"] }\nthen = { action = "reject" }\n'


def check(lab):
    feed, version, repeats, is_churning = Speaker("198.19.0.1", [V4], hold=60), [0], {}, [True]

    def change(key):
        version[0] += 1
        return feed.announcement([key], attribute(0xC0, 32, struct.pack("!III", 65000, 0, version[0])))

    def seen(peer, key, path_id, found):
        if found and peer.table.get(key, {}).get(path_id) == found:
            repeats[peer.address] = repeats.get(peer.address, 0) + 1

    def churn(draw=random.Random(1)):
        while is_churning and feed.send(b"".join(change(draw.choice(KEYS)) for _ in range(120))):
            time.sleep(0.02)

    feed.send(b"".join(map(change, KEYS)))
    clients = [Speaker(f"198.19.0.{9 + n}", [V4], hold=60, seen=seen, buffer=16384) for n in range(6)]
    assert wait_for(lambda: all(len(it.table) == len(KEYS) and it.ends_of_rib for it in clients), 30)
    for n, it in enumerate(clients):
        it.rate = 120_000 + 30_000 * n
    background(churn)
    time.sleep(25)
    if not CONTROL:
        apply(lab, edited(lab, lambda text: text.replace("64999:1", "64999:2")))
    is_churning.clear()
    time.sleep(1)
    for it in clients:
        it.rate = 0
    time.sleep(4)
    say("repeats:", repeats)
    assert not any(it.ended for it in (feed, *clients)) and not lab.depositions()
    return [f"{len(repeats)} of {len(clients)} clients were sent routes that they held, up to {max(repeats.values(), default=0)}"] * bool(repeats)


run_lab(check, both_versions('export = "out"', rest=POLICY, hold=60), seconds=90)
