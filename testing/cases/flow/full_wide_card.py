#!/usr/bin/env python3
"""Five nodes have cards of 1 Gbit/s, and for 20 s other traffic fills that of one, in bursts. It should stay in service.

The queue is the node's own, as that of a real card is, so its kernel holds TCP's bytes back. MBIT_S sets the speed."""

from common import *

SINK = """
import socket, threading
def drain(connection, room):
    while connection.recv_into(room): pass
server = socket.create_server(("", 9999))
server.settimeout(10)
for _ in range(12): threading.Thread(target=drain, args=(server.accept()[0], bytearray(1 << 20))).start()
"""
SOURCE = """
import socket, sys, threading, time
began, data = time.monotonic(), bytes(1 << 16)
def fill():
    connection = socket.create_connection((sys.argv[1], 9999))
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 18)
    while (passed := time.monotonic() - began) < 20:
        connection.sendall(data) if passed % 5 < 4.5 else time.sleep(0.01)
for _ in range(12): threading.Thread(target=fill).start()
"""


def check(lab):
    cluster = lambda: lab.ask("show", "cluster")["cluster"]
    assert wait_for(lambda: time.sleep(1) or cluster()["settled"], 60)
    full, other = [(int(cluster()["leader"][1:]) + it) % 5 for it in (1, 2)]
    card = f"tc qdisc add dev mesh0 root tbf rate {os.environ.get('MBIT_S', 1000)}mbit burst 16000 latency 25ms"
    for node in range(5):
        lab.on(node, *card.split()).check_returncode()
    background(lab.on, other, sys.executable, "-c", SINK)
    time.sleep(1)
    assert not lab.on(full, sys.executable, "-c", SOURCE, f"192.0.2.{10 + other}").stderr
    time.sleep(2)
    return lab.depositions()


run(check, config(), nodes=5)
