#!/usr/bin/env python3
"""Bug 260's case, with one node of three drained for maintenance. One feed sends 100,000 plain routes. Another sends 10,000 with 2 KB of
communities each, which `attributes.max_bytes` refuses. Routes take under half of their share of memory. The operator lifts that limit.
Whatever `diff` and `apply` say, no session may end that they have not named under "Resets" or "May end" (P7).
CONTROL=1 drains no node."""

from speakers import *

CONTROL = bool(os.environ.get("CONTROL"))
PLAIN, LONG, COMMUNITIES = 100_000, 10_000, 500
LIMIT = "attributes.max_bytes = 1000\n"


def check(lab):
    def shares():
        memories = [it["stats"]["memory"] for it in lab.ask("show", "cluster")["cluster"]["nodes"] if it.get("stats")]
        parts = ("adj_ribs_in_bytes", "shards_bytes", "loc_rib_bytes", "session_buffers_bytes")
        return [f"{100 * sum(it[part] for part in parts) // it['routes_budget_bytes']}%" for it in memories]

    key = lambda n: (V4, bytes([24, 16 + n % 100, n // 100 % 256, n // 25_600]))
    plain, long, client = Speaker("198.18.1.1", [V4]), Speaker("198.18.1.2", [V4]), Speaker("198.19.0.1", [V4])
    for at in range(0, PLAIN, 100):
        plain.send(plain.announcement([key(n) for n in range(at, at + 100)]))
    for n in range(LONG):
        communities = b"".join(struct.pack("!HH", 1000 + it, n) for it in range(COMMUNITIES))
        long.send(long.announcement([key(PLAIN + n)], attribute(0xC0, 8, communities)))
    assert wait_for(lambda: len(client.table) == PLAIN and long.acknowledged(), 60)
    if not CONTROL:
        done = lab.on(0, STRATUS, "node", "drain", "n2")
        assert not done.returncode, done.stderr
    time.sleep(3)
    assert not long.ended
    say("routes take", shares(), "of their share")

    text = lab.ask("config", "show")["text"]
    with open(f"{lab.files}/next.toml", "w") as file:
        file.write(text.replace(LIMIT, ""))
    said = ""
    for command in ("diff", "apply"):
        done = lab.on(0, STRATUS, "config", command, file.name)
        say(f"{command}:", *(done.stdout + done.stderr).splitlines())
        said += done.stdout
        if done.returncode:
            return []
    wait_for(lambda: long.ended or len(client.table) == PLAIN + LONG, 10)
    time.sleep(3)
    say("routes take", shares(), f"of their share, and the client holds {len(client.table)}")
    print(*lab.log("WARN.*(routes take|held down|resources)")[:4], sep="\n")
    is_named = "May end" in said or "Resets" in said
    return [f"{it.address} lost its session, which was not named: {it.ended}" for it in (plain, long, client) if it.ended and not is_named]


run_lab(check, config(outside=LIMIT, rest="[memory]\nbudget_mib = 256\n"), seconds=115)
