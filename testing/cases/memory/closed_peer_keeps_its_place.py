#!/usr/bin/env python3
"""A range admits two addresses, and both are taken. One client reads at 1 KB/s, and is closed and held down for passing `max_prefixes`.
The operator clears it too, to be rid of it. A third address must get the free place within 40 s. CONTROL=1 has the slow client hang up."""

from operating import *

CLIENT = "198.19.1.1"


def check(lab):
    feed, keys = Speaker("198.18.1.1", (V4,)), many(20_000)
    feed.send(b"".join(feed.announcement([key], tag(n)) for n, key in enumerate(keys)))
    assert wait_for(feed.acknowledged, 30)
    time.sleep(2)

    class Slow(Recorder):
        rate = property(lambda self: 1000, lambda self, _: None)

    _other, client = Recorder("198.19.1.2"), Slow(CLIENT, buffer=4096)
    time.sleep(2)
    client.send(client.announcement(many(20, 120)))
    time.sleep(1)
    print(said(cli(lab, "peer", "clear", CLIENT)))
    if CONTROL:
        client.hang_up(True)
    since = time.monotonic()
    while time.monotonic() - since < 40:
        try:
            Recorder("198.19.1.3", patience=1)
            say(f"admitted after {time.monotonic() - since:.1f} s")
            return []
        except OSError:
            time.sleep(0.2)
    print(said(cli(lab, "show", "summary")))
    return ["a peer whose session ended 40 s ago still keeps another out of the range"]


run_lab(check, config("max_prefixes = 10").replace('group = "clients"', 'group = "clients"\nmax_sessions = 2'), flags=["--threads", 1], seconds=100)
