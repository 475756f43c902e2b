#!/usr/bin/env python3
"""Sessions go from a cluster with IP addresses to one whose nodes have names, outlive a node that moves, and go back.

OLD_BIN names another release for the first cluster. With `hand_over routed` the nodes are in racks. Its number names no bug.
"""

import os
import re

import two_clusters
import wiring
from common import STRATUS, wait_for
from two_clusters import CLIENTS, LAYOUT, PEERS, Pair, failed, varied_load

RECORDS = "".join(f"10.1.0.2{n} m{n}.example\n" for n in range(3))


class Side(two_clusters.Side):
    def __init__(self, net, name, hosts, api, text):
        self.program = os.environ.get("OLD_BIN", STRATUS) if name == "a" else STRATUS
        super().__init__(net, name, hosts, api, re.sub(r'"10\.1\.0\.2(\d):', r'"m\1.example:', text))

    def with_program(self, action, *words):
        two_clusters.STRATUS = wiring.STRATUS = self.program
        action(*words)
        two_clusters.STRATUS = wiring.STRATUS = STRATUS

    def create(self, *words):
        self.with_program(super().create, *words)

    def start(self, *nodes):
        self.with_program(super().start, *nodes)


def check(net):
    net.sh(None, f"mount --bind {net.write('hosts', RECORDS)} /etc/hosts; mount --bind {net.write('nss', 'hosts: files')} /etc/nsswitch.conf")
    two_clusters.Side = Side
    pair = Pair(net, LAYOUT, CLIENTS, PEERS)
    pair.start()
    load = varied_load(net)
    # Connecting the peers has reset one connection on purpose.
    pair.wire()
    load.start()
    complaints = pair.hand_over()
    named = pair.old

    named.kill(1)
    net.sh("m1", "ip address flush dev eth0; ip address add 10.1.0.31/24 dev eth0; sysctl net.ipv4.ip_nonlocal_bind=1")
    named.start(1)
    is_explained = wait_for(lambda: net.log("m1.example resolves to 10.1.0.21, which this machine does not have"), 20)
    net.write("hosts", RECORDS.replace("10.1.0.21", "10.1.0.31"))
    named.settle()

    # Only the addresses that the nodes have saved can bring n2 back.
    net.write("hosts", "")
    named.kill(2)
    named.start(2)
    named.settle()
    net.write("hosts", RECORDS)

    complaints += pair.hand_over()
    return complaints + load.verdict() + pair.wire() + failed(a_stale_name_is_explained=is_explained)


wiring.main(check, 200)
