#!/usr/bin/env python3
"""A client with a `max_prefixes` of 100,000 may have 76 MiB of distinct attribute sets. It has 45 MiB: 50,000 sets of under 1 KB, with two prefixes each.
It restarts gracefully (MODE=refresh: it begins a route refresh), and sends the very same routes again, in the order of their prefixes.
It must keep its session, and a listener must be sent nothing.
MODE=other has no `max_prefixes`, but a budget of 256 MiB, and 5,000 IPv4 sets of 16 prefixes each, which fill a quarter of the share for routes.
Sixteen times, the client refreshes its empty IPv6 table, and then sends a sixteenth of its IPv4 routes again, unchanged.
CONTROL=1 sends the same routes with no restart or refresh."""

from operating import *

MODE = ENV("MODE", "restart")
SETS, PARTS = (5_000, 16) if MODE == "other" else (50_000, 2)
KEYS = many(PARTS * SETS)


def send_part(source, part):
    more = lambda n: attribute(0xC0, 8, struct.pack("!I", 1 << 16 | n) + bytes(range(4)) * 235)
    source.send(b"".join(source.announcement([KEYS[part * SETS + n]], more(n)) for n in range(SETS)))


def check(lab):
    connect = lambda **more: Speaker("198.19.0.1", restart=60, refresh=True, hold=90, **more)
    fullness = lambda: re.findall(r"routes:\S+", cli(lab, "show", "cluster").stdout)
    source, listener = connect(), Speaker("198.19.0.2", (V4,), hold=90)
    for part in range(PARTS):
        send_part(source, part)
    source.end_of_rib(V4), source.end_of_rib(V6)
    assert wait_for(lambda: len(listener.table) == len(KEYS), 90), source.ended
    time.sleep(2)
    before = listener.updates
    print("before:", *fullness())
    if not CONTROL and MODE == "restart":
        source.hang_up()
        time.sleep(1)
        source = connect(restarted=True)
    elif not CONTROL and MODE == "refresh":
        source.refresh(V4, 1)
    for part in range(PARTS):
        if not CONTROL and MODE == "other":
            source.refresh(V6, 1), source.refresh(V6, 2)
        send_part(source, part)
        time.sleep(1)
    source.refresh(V4, 2) if MODE == "refresh" else source.end_of_rib(V4)
    wait_for(lambda: source.ended or source.acknowledged(), 60)
    time.sleep(6)
    print(*lab.log("session ended"), "after:", *fullness())
    complaints = [f"the source's session ended: {source.ended}"] * bool(source.ended)
    return complaints + [f"the listener has {len(listener.table)} of {len(KEYS)} routes left"] * (listener.updates > before)


limit, memory = ("", "[memory]\nbudget_mib = 256\n") if MODE == "other" else ("max_prefixes = 100_000\n", "")
run_lab(check, config("graceful_restart = true\n" + limit, rest=memory).replace(f"hold_time = {HOLD_S}", "hold_time = 90"), seconds=240)
