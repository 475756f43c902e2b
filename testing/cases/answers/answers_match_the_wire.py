#!/usr/bin/env python3
"""What `why`, `explain`, searches, counts and `config diff` say must be what clients then hold, also while a node dies.

Three upstreams send PREFIXES routes each. It prints how long each command and each request takes, so PREFIXES=1100000 times a full table.
"""

import json
import os
import re
import struct
import time

from common import Peer, attribute, background, config, run, update, wait_for
from operating import cli, edited, owner, request, said

PREFIXES = int(os.environ.get("PREFIXES", "12000"))
# Routes with one attribute set. One set in 100 is tagged 1:1, and one in 1,000 comes from AS 666.
RUN = 4
RULES = """
[group.quiet]
role = "client"
export = "some"

[[peer]]
address = "198.19.0.2"
group = "quiet"

[policy.some]
default = "accept"
term = [{ name = "tagged", match = { community = ["1:1"] }, then = { action = "reject" } }]

[policy.in]
default = "accept"
term = [{ name = "bogons", match = { prefix = ["10.0.0.0/8 le 32"] }, then = { action = "reject" } },
        { name = "too-long", match = { prefix = ["0.0.0.0/0 ge 25"] }, then = { action = "reject" } }]
"""


def feed(upstream):
    updates = []
    for run_number in range(PREFIXES // RUN):
        tag = attribute(0xC0, 8, struct.pack("!HH", 1, 1 if run_number % 100 == 0 else 2))
        path = [upstream.asn, 100_000 + run_number // 2, 666 if run_number % 1000 == 0 else 7]
        blocks = range((16 << 16) + run_number * RUN, (16 << 16) + (run_number + 1) * RUN)
        updates.append(update(upstream.attributes(tag, path), b"".join(b"\x18" + it.to_bytes(3, "big") for it in blocks)))
    upstream.send(b"".join(updates))


def timed(name, action):
    start = time.monotonic()
    result = action()
    print(f"{time.monotonic() - start:7.3f} s  {name}")
    return result


def share(one_in):
    return RUN * len(range(0, PREFIXES // RUN, one_in))


def ask_why(lab, node):
    expected = {
        ("why", "16.0.4.0/24", "198.19.0.2"): "16.0.4.0/24 is sent to 198.19.0.2",
        ("why", "16.0.0.9", "198.19.0.2"): "refused on export by policy some, term tagged",
        ("why", "10.1.0.1", "198.19.0.1"): "10.1.0.0/24 is not sent to 198.19.0.1: the path from 198.18.1.1: refused on import by policy in, term bogons",
        ("why", "16.0.4.1", "198.19.0.1"): "16.0.4.0/25 is not sent to 198.19.0.1: the path from 198.18.1.1: refused on import by policy in, term too-long",
        ("why", "16.0.4.0/24", "198.18.1.2"): "names no policy (RFC 8212)",
        ("why", "16.0.4.0/24", "198.19.0.9"): "no established session",
        ("why", "9.9.9.0/24", "198.19.0.1"): "no peer announces it",
        ("explain", "10.1.0.1"): "term bogons",
        ("explain", "16.0.0.0/24", "--to", "198.19.0.2"): "\nnot sent: refused on export",
    }
    answers = {words: said(timed(" ".join(words), lambda it=words: cli(lab, *it, node=node))) for words in expected}
    return [f"{words}: {answers[words]}" for words, text in expected.items() if text not in answers[words]]


def search(lab, node):
    expected = {
        "--community 1:1": share(100),
        "--as-path _666$": share(1000),
        "--next-hop 198.18.1.3": 0,
        "--peer 198.18.1.1 --as-path _666$": share(1000),
        "--from 198.18.1.3 --community 1:1": share(100),
        "--to 198.19.0.2 --as-path _666$": 0,
        "--to 198.19.0.1 --as-path _666$": share(1000),
        "--to 198.19.0.2 --refused": share(100),
        "--all --as-path _666$": 3 * share(1000),
        "--refused": 2,
    }
    found = []
    for words, count in expected.items():
        done = timed(f"show route {words}", lambda it=words: cli(lab, "--json", "show", "route", *it.split(), node=node))
        if done.returncode or done.stdout.count("\n") != count:
            found.append(f"{words} does not list {count} routes: {said(done)[-300:]}")
    for path in "/v1/routes?community=1:1", "/v1/why?prefix=16.0.0.9&to=198.19.0.2":
        timed(f"GET {path}", lambda it=path: request(lab, it, node).read())
    return found


def count(lab, node):
    peers = {"198.18.1.1": (PREFIXES + 2, PREFIXES, 0), "198.19.0.2": (0, 0, PREFIXES - share(100))}
    found = []
    for peer, numbers in peers.items():
        shown = timed(f"show peer {peer}", lambda it=peer: said(cli(lab, "show", "peer", it, node=node)))
        if not re.search(r"\nipv4 +{} +{} +{}\n".format(*numbers), shown):
            found.append(f"{peer} has not {numbers}: {shown}")
    terms = json.loads(timed("show policy", lambda: cli(lab, "--json", "show", "policy", node=node)).stdout)["terms"]
    hits = {(it["policy"], it["term"]): it["routes"] for it in terms}
    expected = {("in", "bogons"): 1, ("in", "too-long"): 1, ("in", None): 3 * PREFIXES, ("some", "tagged"): share(100), ("some", None): PREFIXES - share(100)}
    return found + [f"the hits are {hits}"] * (hits != expected)


def check(lab):
    del os.environ["STRATUS_ALLOW_LOSS"], os.environ["STRATUS_NO_WAIT"]
    upstreams = [Peer(f"198.18.1.{n}") for n in (1, 2, 3)]
    for upstream in upstreams:
        feed(upstream)
    for refused in "10.1.0.0/24", "16.0.4.0/25":
        upstreams[0].announce(refused)
    everything, filtered = Peer("198.19.0.1"), Peer("198.19.0.2")
    if not wait_for(lambda: (len(everything.routes), len(filtered.routes)) == (PREFIXES, PREFIXES - share(100)), 120):
        return ["the clients do not get their tables"]
    wait_for(lambda: f"{3 * PREFIXES} paths" in cli(lab, "show", "summary").stdout, 60)
    victim = owner(lab, upstreams[0].address)
    node = (victim + 1) % 3
    found = ask_why(lab, node) + search(lab, node) + count(lab, node)

    typo = edited(lab, lambda text: text.replace("ge 25", "le 24"), "typo.toml")
    print(timed("config diff", lambda: cli(lab, "config", "diff", typo, node=node)).stdout)
    refusal = timed("config apply, refused", lambda: cli(lab, "config", "apply", typo, node=node))
    if not refusal.returncode or f"would lose {PREFIXES} of its {PREFIXES} prefixes" not in refusal.stderr:
        found.append(f"the mistake is not refused: {said(refusal)}")

    more = '{ match = { as_path = "_666$" }, then = { med = 5 } }, { match = { prefix = ["16.0.8.0/21 le 24"] }, then = { action = "reject" } }, '
    change = edited(lab, lambda text: text.replace("ge 25", "ge 26").replace('{ name = "bogons"', more + '{ name = "bogons"'))
    killing = background(lab.fault, "kill", victim)
    told = []
    while killing.is_alive() or len(told) < 3:
        done = timed("config diff as a node dies", lambda: cli(lab, "--json", "config", "diff", change, node=node))
        told.append(json.loads(done.stdout)["effects"] if not done.returncode else None)
    found += count(lab, node)
    before = {it.address: dict(it.routes) for it in (everything, filtered)}
    applied = timed("config apply", lambda: cli(lab, "config", "apply", change, node=node))
    if applied.returncode or not told[-1]:
        return [*found, f"a small loss is refused, or cannot be tried: {said(applied)}"]

    def real(client):
        old, new = before[client.address], dict(client.routes)
        changed = sum(new.get(prefix, attrs) != attrs for prefix, attrs in old.items())
        return {"before": len(old), "gained": len(new.keys() - old.keys()), "lost": len(old.keys() - new.keys()), "changed": changed}

    for effects in filter(None, told):
        foretold = {it["address"]: it for it in effects["peers"]}
        for client in everything, filtered:
            if not wait_for(lambda it=client, theirs=foretold[client.address]: real(it).items() <= theirs.items(), 10):
                found.append(f"`diff` said {foretold[client.address]}, but the client saw {real(client)}")
    found += [f"{it.address}: {it.ended}" for it in (*upstreams, everything, filtered) if it.ended]
    return found + [it for it in ask_why(lab, node) if "16.0.4.1" not in it]


run(check, config(rest=RULES).replace('import = "any"', 'import = "in"'), seconds=60 + PREFIXES // 2500)
