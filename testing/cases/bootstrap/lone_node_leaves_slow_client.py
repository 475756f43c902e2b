#!/usr/bin/env python3
"""A cluster of one sends its table to a client that reads 50 KB a second, and gets SIGTERM. It "ends each [session] with a Cease" (docs/guarantees.md, P7).
The client must get one, or at the least be reset as by `cluster stop`, and not be left to its hold timer.

CONTROL=1 uses `cluster stop --force`."""

from machines import *
from shares import table


def check(site):
    site.found([0])
    feed = Speaker("198.18.1.1")
    feed.send(table(feed, 0, 200_000))
    time.sleep(2)
    client = Speaker("198.19.0.1", buffer=32_768)
    client.rate = int(os.environ.get("RATE", 50_000))
    time.sleep(2)
    site.tell(0, "cluster", "stop", "--force") if os.environ.get("CONTROL") else site.signal(signal.SIGTERM, 0)
    assert wait_for(lambda: not site.is_running(0), 30)
    say("the node has exited")
    wait_for(lambda: client.ended, 30)
    say(f"the feed: {feed.ended}; the client, with {len(client.table)} routes: {client.ended}")
    return ["the client got neither a Cease nor a reset, and waited for its hold timer"] * (client.ended in (None, "its hold timer expired"))


on_site(check)
