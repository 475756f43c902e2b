#!/usr/bin/env python3
"""A client reads steadily at 5 KB/s, and sends its KEEPALIVEs. What it is behind, some 55 KB, fits its kernel's default buffer, so its window
never fills. The operator disables it. It must get the Cease, but is reset after 3 s, and learns that from its next KEEPALIVE.
CONTROL=1 gives it a buffer of 8 KB, so that the same backlog waits in Stratus.

HOW=outage has a prompt client instead, to which nothing gets through for the first 5 s after the command (CONTROL=1: 1 s).
MOVE=1 kills the session's owner just after the command."""

from operating import *

OUTAGE, CLIENT = ENV("HOW") == "outage", "198.19.1.1"


def check(lab):
    feed, keys = Speaker("198.18.1.1", (V4,), hold=30), many(1000)
    feed.send(b"".join(feed.announcement([key], tag(n)) for n, key in enumerate(keys)))
    assert wait_for(feed.acknowledged, 30)
    time.sleep(2)

    class Slow(Recorder):
        rate = property(lambda self: 0 if OUTAGE else 5000, lambda self, _: None)

    client = Slow(CLIENT, hold=30 if OUTAGE else 9, buffer=8192 * CONTROL)
    time.sleep(1)
    if OUTAGE:
        rules = f"table inet cut {{ chain i {{ type filter hook input priority 0; ip daddr {CLIENT} drop; }}; }}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    node = owner(lab, CLIENT)
    assert not client.ended and not cli(lab, "peer", "disable", CLIENT, "--message", "back at six").returncode
    since = time.monotonic()
    if ENV("MOVE"):
        lab.fault("kill", node)
    if OUTAGE:
        time.sleep(1 if CONTROL else 5)
        subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
    assert wait_for(lambda: client.ended, 60)
    say(f"{time.monotonic() - since:.1f} s later, after {len(client.log)} UPDATEs: {client.ended}; NOTIFICATION: {client.notification}")
    return ["a peer that never paused for 30 s got no Cease"] * (not client.notification)


run_lab(check, config().replace(f"hold_time = {HOLD_S}", "hold_time = 30"), flags=["--threads", 1], seconds=100)
