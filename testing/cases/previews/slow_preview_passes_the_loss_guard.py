#!/usr/bin/env python3
"""Bug 1892. An export policy is made longer until `diff` has time for only a part of the table.
`apply` must then try the whole table, and go through."""

from asking import *

ROUTES = 60_000


def check(lab):
    source, client = Speaker("198.18.1.1", (V4,)), Speaker("198.19.0.1", (V4,))
    for n in range(ROUTES):
        source.send(source.announcement([route(V4, f"16.{n >> 8}.{n & 255}.0/24")], attribute(0xC0, 8, struct.pack("!HH", 7, n))))
    assert wait_for(lambda: len(client.table) == ROUTES, 120)

    def tried(verb, terms):
        # No index of terms looks under `not`, so each route is tried against all.
        policy = "".join(f'{{ match.not.not.community = ["8:{n}"], then.med = 1 }},\n' for n in range(terms))
        policy = f'\n[policy.slow]\ndefault = "accept"\nterm = [{policy}]\n'
        file = edited(lab, lambda it: it.replace("[group.clients]", '[group.clients]\nexport = "slow"') + policy)
        began, options = time.monotonic(), ["--allow-loss=10"] * (verb == "apply")
        done = cli(lab, 0, "--json", "config", verb, file, *options, timeout=400)
        assert not done.returncode, said(done)
        percent = json.loads(done.stdout)["effects"]["tried_percent"]
        say(f"{verb} of {terms} terms tried {percent}% in {time.monotonic() - began:.1f} s")
        return percent

    terms = next(it for it in (4000 << n for n in range(5)) if tried("diff", it) < 80)
    percent = tried("apply", terms)
    return [f"the change was applied after a preview of {percent}% of the table"] * (percent < 100)


run(check, config(), seconds=600)
