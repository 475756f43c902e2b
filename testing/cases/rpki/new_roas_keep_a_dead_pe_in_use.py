#!/usr/bin/env python3
"""The nodes are 100 ms apart, and have a million ROAs. The cache withdraws one in a hundred, and a second later a tracked PE dies.
The client keeps the dead PE's route until all pages of ROAs have gone through the log.

Promises: K10 (costs are recomputed after 2 s at the latest), K9, D10, and docs/rpki.md: "other updates take priority".
Cause: `Log::commit` (outside/mod.rs) has one turn for ROAs and costs. A transaction has whole pages, and takes a round trip for each entry.

CONTROL=1: no ROA changes.
"""

from connectors import *

TEXT = config(
    clients='families = ["ipv4", "bgp-ls"]',
    rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n[rpki]\ncaches = ["127.0.0.1:3323"]\n',
)
KEY, COUNT = route(V4, "20.0.0.0/24"), 1_000_000


class NumberedCache(Cache):
    def record(self, flag, n):
        return self.pdu(4, struct.pack("!4BII", flag, 24, 24, 0, (1 << 24) + n * 2560, 1))


def check(lab):
    cache, producer = NumberedCache(lab, zip(range(COUNT))), Producer()
    producer.router(1)
    for it in range(2, 9):
        producer.router(it), producer.link(1, it, it)
    producer.end()
    apply(lab, edited(lab, lambda it: it.replace("[cluster]", "[cluster]\ndead_after_ms = 800")))
    a, b, client = (connect(f"198.19.0.{it}") for it in (1, 2, 3))
    announce(a, [KEY], loopback(2)), announce(b, [KEY], loopback(3))
    assert until(lambda: f"{COUNT} IPv4" in cli(lab, "show", "rpki").stdout, 60)
    assert until(lambda: igp(lab)["state"] == "current" and next_hop(client, KEY) == loopback(2), 20)
    lab.fault("delay", 50, "all", "port=nodes")
    time.sleep(10)
    if not CONTROL:
        cache.change(cache.roas - set(zip(range(0, COUNT, 100))))
    time.sleep(1)
    since = time.monotonic()
    producer.withdraw(producer.half(1, 2))
    until(lambda: next_hop(client, KEY) == loopback(3), 60)
    took = time.monotonic() - since
    say(f"the client moved after {took:.1f} s")
    assert not client.ended and not lab.depositions()
    return [f"the client kept the dead PE for {took:.0f} s"] * (took > 5)


run(check, TEXT)
