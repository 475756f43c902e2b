#!/usr/bin/env python3
"""A cache is named as in the manual, and its name has an IPv6 and an IPv4 address. Its IPv6 packets are lost, and StayRTR answers on IPv4.
No node ever tries that address. So the ROAs expire, and an invalid route goes out.

Promises: K3 (the first cache that works is used; it "has failed if no node can connect to it"), K2, G1.
Cause: `connect_directly` (outside/relay.rs) has one limit of 5 s for all of a name's addresses, which are tried in turn.

It needs StayRTR. CONTROL=1: IPv6 is refused instead of lost.
"""

from reports import *

POLICY = """[rpki]
caches = ["rpki.example.net:3323"]
refresh = 2
expire = 20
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
    net.plug("cache", "eth0", "inner", "10.1.9.1/16", "2001:db8:9::1/64")
    hosts = net.write("hosts", "2001:db8:9::1 rpki.example.net\n10.1.9.1 rpki.example.net\n")
    several = net.write("host.conf", "multi on\n")
    # These mounts are private to this check.
    net.sh(None, f"mount --bind {hosts} /etc/hosts; mount --bind {several} /etc/host.conf")
    roas = net.write("roas.json", json.dumps({"roas": [{"prefix": "40.0.0.0/8", "maxLength": 8, "asn": "AS1"}]}))
    net.spawn("cache", "cache", "stayrtr", "-bind", ":3323", "-cache", roas, "-checktime=false", "-metrics.addr", "")
    reflector = Cluster(net, 1, group("edges", "client", "ipv4", EDGES))
    for n, it in enumerate(reflector.names):
        net.sh(it, f"ip address add 2001:db8:9::1{n}/64 dev eth0")
    reflector.settle()
    reflector.apply(group("edges", "client", "ipv4", EDGES, 'import = "validated"') + POLICY)
    source, client = net.peer("198.19.1.1", [V4]), net.peer("198.19.1.2", [V4])
    source.send(source.announcement([HIJACK, GOOD], length=1))
    assert until(lambda: set(client.table) == {GOOD} and "2001:db8:9::1" in net.sh("cache", "ss -tn state established"), 20)
    verdict = "reject with tcp reset" if CONTROL else "drop"
    net.sh("cache", f"nft 'add table ip6 t; add chain ip6 t c {{ type filter hook input priority 0; }}; add rule ip6 t c tcp dport 3323 {verdict}'")
    has_leaked = until(lambda: HIJACK in client.table, 40)
    time.sleep(30 * has_leaked)
    say(reflector.run("show", "rpki"))
    assert not client.ended
    return ["the ROAs expired beside a cache that answers on IPv4, and an invalid route is out after 30 s more"] * (HIJACK in client.table)


needs("stayrtr")
main(check)
