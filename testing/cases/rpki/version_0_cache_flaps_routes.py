#!/usr/bin/env python3
"""A preferred RPKI cache that speaks only RTR version 0 is used and dropped in turn, so routes flap for ever without input.

The first of two StayRTRs runs with `-protocol 0`, and only it has the ROA that makes one route invalid. Stratus accepts its
answer in version 0, but asks in version 1 again on that connection, which the cache closes (RFC 8210 section 7). The second
cache's ROAs then count for seconds, until the first is tried again. Either using the first or refusing it would pass.
It takes queries less than 16 s apart: with the default `refresh` of 30 s, Stratus only reconnects each time.

Promises: K3, K4, B3.
Cause: `Connection::query` (stratus/src/outside/rtr.rs) makes a new client for each query, which accepts any lower version and
forgets the one that was agreed.

It needs StayRTR. CONTROL=1: the first cache speaks version 1.
"""

import json
import time

from reports import EDGES, Cluster, group, needs, network, until
from speakers import V4, route, say
from wiring import CONTROL, main

POLICY = """[rpki]
caches = ["10.1.9.1:3323", "10.1.9.1:3324"]
refresh = 5
[policy.validated]
default = "accept"
[[policy.validated.term]]
match.rpki = ["invalid"]
then.action = "reject"
"""
HIJACK, GOOD = route(V4, "40.1.0.0/16"), route(V4, "20.0.0.0/8")


def check(net):
    network(net)
    net.host("cache")
    net.plug("cache", "eth0", "inner", "10.1.9.1/16")
    for port, version, prefix in (3323, int(CONTROL), "40.0.0.0/8"), (3324, 1, "41.0.0.0/8"):
        roas = net.write(f"{port}.json", json.dumps({"roas": [{"prefix": prefix, "maxLength": 8, "asn": "AS1"}]}))
        flags = ["-bind", f":{port}", "-cache", roas, "-checktime=false", "-metrics.addr", "", "-protocol", str(version)]
        net.spawn("cache", f"cache{port}", "stayrtr", *flags)
    reflector = Cluster(net, 1, group("edges", "client", "ipv4", EDGES))
    reflector.settle()
    reflector.apply(group("edges", "client", "ipv4", EDGES, 'import = "validated"') + POLICY)
    source, client, heard = net.peer("198.19.1.1", [V4]), net.peer("198.19.1.2", [V4]), []
    source.send(source.announcement([HIJACK, GOOD], length=1))
    assert until(lambda: GOOD in client.table, 20)
    time.sleep(30)
    client.seen = lambda _, key, path_id, found: heard.append("announced" if found else "withdrawn")
    time.sleep(30)
    say(reflector.run("show", "rpki"))
    assert not client.ended
    return [f"30 to 60 s after the last input, the invalid route was {', '.join(heard)}"] * bool(heard)


needs("stayrtr")
main(check)
