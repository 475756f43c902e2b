#!/usr/bin/env python3
"""A bug that a BGP-LS route triggers in the computation of IGP costs ends that node, and then each successor.

It needs a build with the feature `planted`. A producer announces a route whose MED makes the reading of the topology panic,
loop or abort, and then withdraws it.

Promise: I13 (a bug that an input triggers never costs a node).

CONTROL=1: the MED triggers nothing.
"""

import os
import struct
import time

from common import config, run
from connectors import LINK_STATE, USUAL, Producer, igp, until
from speakers import attribute, update

CONTROL = os.environ.get("CONTROL") == "1"
SITE, KINDS = 4_200_000_090, {"panic": 1, "loop": 2, "abort": 4}


def check(lab):
    producer, pids = Producer(), lab.pids()
    producer.router(1)
    producer.router(2)
    producer.link(1, 2)
    producer.end()
    assert until(lambda: igp(lab)["state"] == "current", 30)
    node = producer.nlri(1, 3)
    reach = attribute(0x80, 14, struct.pack("!HBB", *LINK_STATE, 4) + producer.peer.id + b"\0" + node)
    for name, kind in KINDS.items():
        producer.peer.send(update(reach + USUAL + attribute(0x80, 4, struct.pack("!I", kind if CONTROL else SITE + kind))))
        is_reported = until(lambda: "have caused" in str(igp(lab).get("reason")), 15)
        time.sleep(1)
        if lab.pids() != pids or producer.peer.ended:
            return [f"after a {name}, {len(lab.pids())} of 3 nodes run, and the session is {producer.peer.ended or 'up'}"]
        if is_reported == CONTROL:
            return [f"after a {name}, `show igp` says {igp(lab)}"]
        producer.withdraw(node)
        assert until(lambda: igp(lab)["state"] == "current", 30)
    return []


run(check, config(clients='families = ["ipv4", "bgp-ls"]', rest='[igp]\nrouters = ["10.255.0.1"]\n'))
