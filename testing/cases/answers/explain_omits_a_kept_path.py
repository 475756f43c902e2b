#!/usr/bin/env python3
"""One change disables a peer and alters another's import. Shards keep the first's paths until their turn. As long as `show route` has such a path,
before and after it, `explain` must have it too. CONTROL=1 leaves the peer enabled."""

from asking import *
from shares import rest, table


def check(lab):
    ended, feed = Speaker("198.19.0.2", (V4,)), Speaker("198.18.1.1", (V4,))
    prefixes = [f"100.{n}.0.0/16" for n in range(64)]
    ended.send(ended.announcement([route(V4, it) for it in prefixes]))
    feed.send(table(feed, 0, 300_000))
    say(rest(lab))
    disabled = "" if CONTROL else 'disabled_peers = ["198.19.0.2"]\n'
    edit = lambda text: text.replace("[router]\n", "[router]\n" + disabled) + "\n[[policy.any.term]]\nthen = { med = 7 }\n"
    assert not cli(lab, 0, "config", "apply", edited(lab, edit)).returncode
    compared, wrong, end = 0, [], time.monotonic() + 6
    is_in_force = lambda prefix: lines(lab, 0, f"/v1/routes?prefix={prefix}")
    while time.monotonic() < end:
        for prefix in filter(is_in_force, prefixes):
            answer = fetch(lab, 0, f"/v1/explain?prefix={prefix}")
            # A decision may be on its way to the Loc-RIB.
            if answer and not answer["paths"] and not answer["silent_nodes"] and (time.sleep(0.15) or is_in_force(prefix)):
                wrong.append(answer)
            compared += 1
    say(compared, "compared", *wrong[:1])
    assert compared
    return [f"{len(wrong)} times `explain` had no path to a prefix that is in force"] * bool(wrong)


run_lab(check, config(), flags=("--threads", 1), seconds=120)
