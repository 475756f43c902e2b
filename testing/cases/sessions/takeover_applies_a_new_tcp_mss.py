#!/usr/bin/env python3
"""A changed `tcp_mss` reaches an old connection when its node dies. The manual says that it applies from the next connection.

Promise: C4. It is row 1.23 of the admitted faults.
Cause: a session that is taken over got `mtu_for` of the configuration in force (node/src/sessions/session/mod.rs).
CONTROL=1: no node dies."""

from disks import *


def check(net):
    plant = Plant(net)
    plant.found([0, 1, 2])
    source, client = plant.connect("198.19.0.1"), plant.connect("198.19.0.2")

    def segment_size(first):
        source.send(b"".join(source.announcement([route(V4, f"{first}.{n}.{i}.0/24") for i in range(250)]) for n in range(40)))
        time.sleep(2)
        return struct.unpack("I", client.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 24)[20:])[0]

    before = segment_size(20)
    text = plant.text(plant.machines).replace('role = "client"', 'role = "client"\ntcp_mss = 600')
    assert not plant.tell(0, "config", "apply", net.write("next.toml", text))[0]
    if not CONTROL:
        plant.kill(number(plant.json(0, "show", "peer", client.address)["owner"]))
        time.sleep(2)
    after = segment_size(21)
    assert not client.ended
    return [f"the connection's segments had {before} bytes, and now have {after}"] * (before != after)


main(check)
