#!/usr/bin/env python3
"""A community is renamed, where import sets it and where export reads it. An upstream keeps every route all the while, so
`show route --to`, which shows "what it is sent" (docs/commands.md), must never lack one. It is asked without a pause for a
prefix of the shard that is read again last."""

from speakers import *

PREFIXES = 600_000
REST = """
[[policy.in.term]]
then = { add_community = ["65000:1"], action = "accept" }
[[policy.out.term]]
match = { prefix = ["16.0.0.0/4 le 24"], community = ["65000:1"] }
then = { action = "accept" }
"""


def check(lab):
    assert settle(lab)
    block = next(it for it in range(16 << 8, 32 << 8) if shard_of(it) == 255)
    watched = f"{block >> 8}.{block & 255}.0.0/24"
    source, upstream = Speaker("198.19.0.1", (V4,), hold=90), Speaker("198.18.1.1", (V4,), hold=90)
    for first in range(0, PREFIXES, 500):
        source.send(source.announcement([(V4, (24 << 24 | (32 << 16) + i).to_bytes(4, "big")) for i in range(first, first + 500)]))
    source.send(source.announcement([route(V4, watched)]))
    assert wait_for(lambda: len(upstream.table) == 1, 60)
    with open(f"{lab.files}/next.toml", "w") as file:
        file.write(lab.ask("config", "show")["text"].replace("65000:1", "65000:2"))
    applying, shown = background(lab.ask, "config", "apply", "--force", file.name), []

    def look():
        shown.append(lab.on(0, STRATUS, "--json", "show", "route", watched, "--to", upstream.address).stdout)
        return "65000:2" in shown[-1]

    assert wait_for(look, 60)
    applying.join()
    missing = sum(watched not in it for it in shown)
    print(f"asked {len(shown)} times")
    return [f"the route was missing from {missing} of {len(shown)} answers"] * bool(missing)


run_lab(check, both_versions(hold=90, clients='import = "in"', outside='export = "out"', rest=REST))
