#!/usr/bin/env python3
"""A client whose retransmission timeout is 3 s loses one KEEPALIVE on its way. It acknowledges all that it is sent
meanwhile, and its TCP repairs the loss. No node has a fault, so no ingress address may move, and the
client must not be told that its path has a small MTU.

On a loaded cluster, Linux was seen to wait 3 s by itself. Here a route sets the timeout.

CONTROL=1: nothing is lost. RTO_MS sets the timeout: at 1000, the least that RFC 6298 advises, the segments still shrink.
"""

import os
import socket
import subprocess
import time

from common import SERVICE, Peer, config, message, run

RTO_MS = int(os.environ.get("RTO_MS", "3000"))


class SilentPeer(Peer):
    def _keep_alive(self):
        """The check sends them."""


def check(lab):
    subprocess.run(["ip", "route", "replace", SERVICE, "dev", "eth0", "rto_min", f"{RTO_MS}ms"], check=True)
    peer = SilentPeer("198.19.0.1")
    segment_size = lambda: peer.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
    before = segment_size()
    for turn in range(5):
        time.sleep(3)
        is_lost = turn == 1 and os.environ.get("CONTROL") != "1"
        if is_lost:
            lab.fault("lose", 100, "port=router", "way=both", f"peer={peer.address}")
        peer.send(message(4))
        if is_lost:
            time.sleep(0.02)
            lab.fault("heal")
    if peer.ended:
        return [f"the session ended: {peer.ended}"]
    complaints = lab.log("moving the ingress addresses off")
    return complaints + [f"the client's segments fell from {before} to {segment_size()} bytes"] * (segment_size() < before)


run(check, config(), seconds=60)
