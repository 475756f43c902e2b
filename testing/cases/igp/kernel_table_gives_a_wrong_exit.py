#!/usr/bin/env python3
"""With `igp.kernel_table`, a client is sent an exit that is right neither before nor afterwards. `ip route` stands in for the daemon.

`cold_start` (bug 2402): all nodes lose power, and the peers return with graceful restart before the IGP does.
`switch` (bug 2404): the configuration goes back and forth between `kernel_table` and `routers`, which agree on a named location's exit.
"""

import pathlib
import time

import connectors
import two_clusters
from connectors import Producer, announce, loopback, next_hop, until
from speakers import V4, route
from wiring import main

NEAR, FAR = loopback(3), loopback(2)
KEYS = [route(V4, f"16.{n}.0.0/24") for n in range(60)]
CLIENTS = 'families = ["ipv4", "bgp-ls"]\ngraceful_restart = true'
PARIS = f'''track = ["10.255.0.0/24"]
[group.paris]
role = "client"
location = "paris"
[[peer]]
address = "198.19.2.1"
group = "paris"
[igp.location.paris]
costs = {{ "{FAR}" = 1, "{NEAR}" = 9 }}
'''
KERNEL = f"[igp]\nkernel_table = 100\n{PARIS}"
ROUTERS = f'[igp]\nrouters = ["{loopback(1)}"]\n{PARIS}routers = ["{loopback(4)}"]\n'


def install(net, hosts, metrics):
    for host in hosts:
        net.sh(host, ";".join(f"ip route replace {hop} via 10.1.0.99 proto isis table 100 rtt {metric}" for hop, metric in metrics.items()))


def connect_peers(net, address, **options):
    """Returns the client, and the set of all next hops that it is sent."""
    for source_address, hop in ("198.19.0.1", FAR), ("198.19.0.2", NEAR):
        source = two_clusters.connect(net, source_address, [V4], **options)
        announce(source, KEYS, hop)
        source.end_of_rib(V4)
    sent = set()
    client = two_clusters.connect(net, address, [V4], seen=lambda _, key, __, path: sent.add(path and loopback(path[3][-1])), **options)
    client.end_of_rib(V4)
    return client, sent


def await_exit(client, hop):
    assert until(lambda: all(next_hop(client, key) == hop for key in KEYS), 30), f"the client does not get {hop}"


def cold_start(net, side):
    await_exit(connect_peers(net, "198.19.1.1", restart=120)[0], NEAR)
    assert until(lambda: all(pathlib.Path(side.folder(i), "costs").exists() for i in side.all), 30)
    side.kill()
    for host in side.hosts:
        net.sh(host, "ip route flush table 100")
    install(net, side.hosts[:1], {FAR: 20})
    side.start()
    side.settle()
    client, sent = connect_peers(net, "198.19.1.1", restart=120)
    assert until(lambda: client.ends_of_rib, 30)
    found = [f"after the cold start the client was sent {sent}"] * (sent != {NEAR})
    install(net, side.hosts, {FAR: 20})
    await_exit(client, FAR)
    return found


def switch(net, side):
    connectors.Speaker = net.peer
    client, sent = connect_peers(net, "198.19.2.1")
    producer = Producer()
    for router in range(1, 5):
        producer.router(router)
    for link in (1, 3, 10), (1, 2, 20), (4, 2, 1):
        producer.link(*link)
    producer.end()
    await_exit(client, FAR)
    text = pathlib.Path(side.file).read_text()
    for turn, igp in enumerate([ROUTERS, KERNEL] * 15):
        status, answer = side.do("config", "apply", "--force", net.write("next.toml", text.replace(KERNEL, igp)))
        assert status == 0, answer
        time.sleep(1 + turn % 7 / 25)
        if sent != {FAR}:
            return [f"in change {turn + 1} the client was sent {sent}"]
    return []


def check(net):
    side = two_clusters.Pair(net, "same", CLIENTS, KERNEL).old
    install(net, side.hosts, {NEAR: 10, FAR: 20})
    side.start()
    side.settle()
    return {"cold_start": cold_start, "switch": switch}[two_clusters.ROW](net, side) + net.log("panicked")[:1]


main(check, seconds=200)
