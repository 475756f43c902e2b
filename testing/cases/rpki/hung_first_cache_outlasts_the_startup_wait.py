#!/usr/bin/env python3
"""With default settings, hung caches let invalid routes out at a start, although the last cache works all along.

Three real StayRTRs have a ROA that makes an upstream's route invalid. The first two are frozen, so their kernel still accepts
connections. The cluster starts with no saved ROAs. Stratus asks the next cache only after 10 s at each of two nodes, and `startup_wait`
is 20 s. So the client is sent the invalid route (K3, K2). With HUNG=1 the two times race, and it is sent for up to a second.

CONTROL=1 kills those caches instead."""

import json
import os
import signal
import time

from reports import Cluster, dial, group, needs, network, until
from speakers import V4, route, say
from wiring import CONTROL, main

INVALID, OTHER = route(V4, "203.0.113.0/24"), route(V4, "192.0.2.0/24")
REST = """[rpki]
caches = ["10.1.9.1:3323", "10.1.9.1:3324", "10.1.9.1:3325"]
[policy.in]
default = "accept"
term = [{ match.rpki = ["invalid"], then.action = "reject" }]
"""


def check(net):
    network(net)
    net.host("cache")
    net.plug("cache", "eth0", "inner", "10.1.9.1/16")
    file = net.write("roas.json", json.dumps({"metadata": {}, "roas": [{"prefix": "203.0.113.0/24", "maxLength": 24, "asn": 1}]}))
    caches = [net.spawn("cache", "cache", "stayrtr", "-bind", f"10.1.9.1:{it}", "-cache", file, "-checktime=false", "-metrics.addr", "") for it in (3323, 3324, 3325)]
    assert until(lambda: net.sh("cache", "ss -Hltn").count("10.1.9.1:332") == 3, 10)
    for it in caches[: int(os.environ.get("HUNG", "2"))]:
        it.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    cluster = Cluster(net, 1, group("edges", "client", "ipv4", ["198.19.1.2"], "passive = true") + group("up", "ebgp", "ipv4", ["198.19.1.1"], 'import = "in"\npassive = true') + REST)
    cluster.settle()
    heard, source = [], dial(net, "198.19.1.1", cluster, [V4], asn=64001)
    client = dial(net, "198.19.1.2", cluster, [V4], seen=lambda _, key, __, found: key == INVALID and heard.append(time.monotonic()))
    source.send(source.announcement([INVALID, OTHER]))
    assert until(lambda: OTHER in client.table and cluster.log("ROAs have come"), 60)
    time.sleep(2)
    say("\n".join(cluster.log("RPKI")))
    return [f"the client held the invalid route for {heard[-1] - heard[0]:.1f} s" for _ in heard[:1]]


needs("stayrtr")
main(check)
