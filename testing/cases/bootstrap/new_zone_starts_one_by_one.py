#!/usr/bin/env python3
"""Six nodes with 256 MiB in two zones, none over 40% full, with feeds of 1.2 KB attributes for the same prefixes, that send nothing more. The operator adds a third zone of three
nodes in one `apply`, which says "No session is reset", and then starts the three machines one after the other. No session may end (P7, O26).
CONTROL=1 gives the three new nodes the zones a, b and a."""

from asking import *
from shares import SMALL, keys, percents, rest


def long_routes(feed, first, count):
    tags = lambda at: attribute(0xC0, 32, b"".join(struct.pack("!III", feed.asn, n, at) for n in range(100)))
    return b"".join(feed.announcement(keys(at, 1), tags(at)) for at in range(first, first + count))


def with_zones(zones):
    def edit(text):
        for node in range(9):
            entry = re.search(rf'\[\[node\]\]\nname = "n{node}"\n(?:\w.*\n)*', text)[0]
            text = text.replace(entry, entry + f'zone = "{zones[node]}"\n' if node < len(zones) else "")
        return text

    return edit


def check(lab):
    done = cli(lab, 0, "config", "apply", "--force", "--remove-nodes", edited(lab, with_zones("aaabbb")))
    assert done.returncode == 0, said(done)
    assert until(lambda: len(fetch(lab, 0, "/v1/cluster")["nodes"]) == 6, 30)
    lab.fault("kill", 6, 7, 8)
    whole(lab)
    feeds, first = [Speaker(f"198.18.1.{n}", (V4,)) for n in range(1, 49)], 0
    while max(percents(lab)) < int(os.environ.get("FULL", 38)):
        for feed in feeds:
            feed.send(long_routes(feed, first, 20))
        first += 20
        time.sleep(0.25)
    say(rest(lab))
    time.sleep(2)
    assert not any(it.ended for it in feeds), "a feed was closed before"
    done = cli(lab, 0, "config", "apply", "--force", edited(lab, with_zones("aaabbb" + ("aba" if CONTROL else "ccc"))))
    say(said(done))
    if done.returncode:
        return []
    for node in (6, 7, 8):
        lab.fault("wipe-restart", node)
        time.sleep(6)
        say(f"n{node} runs:", rest(lab))
    print(*lab.log("session ended")[:3], sep="\n")
    ended = {it.address: it.ended for it in feeds if it.ended}
    return [f"the addition was accepted, and {len(ended)} idle feeds were closed: {set(ended.values())}"] * bool(ended)


run_lab(check, config(rest=SMALL), nodes=9, flags=("--threads", 1), seconds=150)
