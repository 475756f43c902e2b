#!/usr/bin/env python3
"""A client holds 20,000 routes, and stops reading while others come. The export policy gets a term that matches none of them.
Then the client's owner crashes, and the client reads on. It must not be sent what it already holds (P1). Control: FAULT=none.
With FAULT=each, all nodes are killed and restarted in turn, so that no copy is left that saw the change."""

from speakers import *

FAULT = os.environ.get("FAULT", "crash")
POLICY = '[policy.out]\ndefault = "accept"\n[[policy.out.term]]\nmatch = { community = ["65000:1"] }\nthen = { action = "reject" }\n'


def block(n):
    return [(V4, b"\x18" + (0x100000 + (n * 10 + it) * 97).to_bytes(3, "big")) for it in range(10)]


def check(lab):
    feed, old, repeats = Speaker("198.18.1.1", [V4]), {key for n in range(2000) for key in block(n)}, []
    seen = lambda peer, key, _, found: key in old and key in peer.table and repeats.append(key)
    client = Speaker("198.19.0.1", [V4], buffer=4096, seen=seen)
    feed.send(b"".join(feed.announcement(block(n)) for n in range(2000)))
    assert wait_for(lambda: len(client.table) == 20_000, 30)
    time.sleep(1)
    client.reads = False
    feed.send(b"".join(feed.announcement(block(n), attribute(0xC0, 8, struct.pack("!I", n) + bytes(1000))) for n in range(2000, 6000)))
    time.sleep(2)
    with open(f"{lab.files}/next.toml", "w") as file:
        file.write(open(f"{lab.files}/stratus.toml").read().replace("65000:1", "65000:2"))
    assert not lab.on(0, STRATUS, "--socket", f"{lab.files}/n0.sock", "config", "apply", "--force", file.name).returncode
    time.sleep(1)
    if FAULT == "each":
        for node in range(3):
            lab.fault("kill", node)
            time.sleep(1)
            lab.fault("restart", node)
            time.sleep(1)
            assert settle(lab)
    elif FAULT != "none":
        lab.fault(FAULT, f"owner-of:{client.address}")
    time.sleep(1)
    client.reads = True
    is_whole = wait_for(lambda: len(client.table) == 60_000, 30)
    time.sleep(2)
    found = [f"{len(repeats)} of the 20,000 routes were sent again"] * bool(repeats) + ["the client lacks routes"] * (not is_whole)
    return found + [f"{it.address} lost its session: {it.ended}" for it in (feed, client) if it.ended]


run_lab(check, config('export = "out"', rest=POLICY))
