#!/usr/bin/env python3
"""large_cluster_changes_imports.py [KILLS]: eight nodes, which pause between the shards that they read again, get new import policies.

It prints how long each `config apply` takes. In the last KILLS changes a node is killed in the midst of that.
A client must then hold every prefix with the new community, and may neither lose one nor return to an earlier community."""

import os
import struct
import sys
import time

from common import STRATUS, Lab, background, config, wait_for
from speakers import V4, Speaker, route, run_lab, say, settle

os.environ["STRATUS_NO_WAIT"] = "0"
NODES, CALM, KILLS = 8, 4, int((sys.argv[1:] or [2])[0])
KEYS = [route(V4, f"{16 + n % 199 // 2}.{n // 199 % 256}.{n // 50944}.{n % 199}/32") for n in range(int(os.environ.get("PREFIXES", "60000")))]
found: list[str] = []


def render(tag: int) -> str:
    term = f'[[policy.in.term]]\nname = "tag"\nthen = {{ add_community = ["65000:{tag}"] }}\n'
    text = config(rest='[policy.in]\ndefault = "accept"\n' + term)
    return text.replace('import = "any"', 'import = "in"').replace("hold_time = 9", "hold_time = 60")


def tag_of(path: dict) -> int:
    return struct.unpack("!HH", path[8])[1]


def seen(client: Speaker, key: tuple, _: int, path: dict | None) -> None:
    held = client.table.get(key, {}).get(0)
    if not path or held and tag_of(path) < tag_of(held):
        found.append(f"{key} went from {held} to {path}")


def holds_all(client: Speaker, tag: int) -> bool:
    time.sleep(0.3)
    return sum(tag_of(paths[0]) == tag for paths in list(client.table.values()) if paths) == len(KEYS)


def check(lab: Lab) -> list[str]:
    assert settle(lab)
    sources = [Speaker(f"198.18.1.{n + 1}", [V4], hold=60) for n in range(4)]
    for length, source in enumerate(sources):
        source.send(b"".join(source.announcement(KEYS[n : n + 100], length=length) for n in range(0, len(KEYS), 100)))
    client = Speaker("198.19.0.1", [V4], hold=60)
    assert wait_for(lambda: holds_all(client, 0), 60) and settle(lab)
    client.seen = seen
    with open(f"{lab.files}/stratus.toml", encoding="utf-8") as file:
        tail = file.read().split(render(0))[1]
    for tag in range(1, 1 + CALM + KILLS):
        with open(f"{lab.files}/next.toml", "w", encoding="utf-8") as file:
            file.write(render(tag) + tail)
        victim, began = 1 + tag % (NODES - 1), time.monotonic()

        def strike(tag: int = tag, victim: int = victim) -> None:
            wait_for(lambda: any(tag_of(client.table[key][0]) == tag for key in KEYS[:2000:7]), 30)
            lab.fault("kill", victim)
            say("killed", victim, "with", sum(tag_of(client.table[key][0]) == tag for key in KEYS), "prefixes changed")

        death = background(strike) if tag > CALM else None
        done = lab.on(0, "timeout", "60", STRATUS, "config", "apply", "--force", file.name)
        say(f"change {tag} took {time.monotonic() - began:.2f} s", done.stderr)
        if done.returncode or not wait_for(lambda tag=tag: holds_all(client, tag), 30):
            return [f"change {tag} did not reach every prefix"]
        if death:
            death.join()
            lab.fault("restart", victim)
        assert settle(lab, 90)
    return found[:3] + [f"{peer.address}: {peer.ended}" for peer in [client, *sources] if peer.ended] + lab.log("panic")[:3]


run_lab(check, render(0), NODES, seconds=300)
