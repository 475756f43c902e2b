#!/usr/bin/env python3
"""With an IGP location, neither session of a router that has one for IPv4 and one for IPv6 can be drained.

Two such PEs announce the same prefixes. The cluster prefers one, and the location the other, which is to be drained.
No policy exists, yet the refusal says that a client "may not be sent" the alternatives. Expected: the drain goes ahead, as in 0.3.0.
CONTROL=1: the PE has both families on one session."""

from daytwo_lib import *

PE, PE6, BACKUP, CLIENT = "198.19.0.2", "2001:db8:1::2", "198.19.0.1", "198.19.1.1"
HOP6 = "2001:db8:2::c613:2"
TEXT = both_versions(rest=f"""
[igp.location.paris]
default_cost = 100
costs = {{ "{PE}" = 5, "{HOP6}" = 5 }}

[[peer]]
address = "{CLIENT}"
group = "clients"
location = "paris"
""")


class Twin(Speaker):
    """A session over IPv6 with the PE's BGP identifier."""

    id = property(lambda _: socket.inet_aton(PE), lambda *_: None)


def check(lab):
    four, six = route(V4, "10.1.0.0/24"), route(V6, "2400:1::/48")
    client, backup, pe = Speaker(CLIENT), Speaker(BACKUP), Speaker(PE, [V4, V6] if CONTROL else [V4])
    twin = pe if CONTROL else Twin(PE6, [V6])
    for source, key in (backup, four), (backup, six), (pe, four), (twin, six):
        source.send(source.announcement([key]))
    assert wait_for(lambda: hops(client, four, six) == [PE, PE], 20)
    time.sleep(1)
    refused = [it for it in dict.fromkeys([PE, twin.address]) if tried(lab, "peer", "drain", it).returncode]
    say("the client's next hops:", hops(client, four, six))
    return [f"the drains of {refused} failed, although every client may be sent every alternative"] * bool(refused)


run_lab(check, TEXT, seconds=60)
