"""Three nodes, peers that only count, and a bystander whose route is timed."""

import http.client
import json
import os
import socket
import struct
import time
import urllib.parse

from common import STRATUS, attribute, background, update
from plant import Cluster, network
from speakers import V4, route, say


def setting(name, default):
    return type(default)(os.environ.get(name, default))


def v4(n):
    return b"\x18" + (0x100000 + n).to_bytes(3, "big")


def reach(field, med=0, more=b"", path=(64500,), hop=0xC0000201, preference=100):
    segment = struct.pack(f"!BB{len(path)}I", 2, len(path), *path) if path else b""
    head = attribute(0x40, 1, b"\0") + attribute(0x40, 2, segment) + attribute(0x40, 3, struct.pack("!I", hop))
    return update(head + attribute(0x80, 4, struct.pack("!I", med)) + attribute(0x40, 5, struct.pack("!I", preference)) + more, field)


def table(size, med=0, each=8, first=0, **options):
    """So many routes, with one attribute set for `each`."""
    return b"".join(reach(b"".join(map(v4, range(n, n + each))), med, path=(64500, 100_000 + n), **options) for n in range(first, first + size, each))


BASE = """[policy.all]
default = "accept"
[policy.none]
default = "reject"
[policy.few]
[[policy.few.term]]
match.prefix = ["192.0.2.0/24"]
then.action = "accept"
[group.source]
role = "client"
export = "none"
[group.others]
role = "client"
export = "few"
[[peer]]
address = "198.19.0.0/24"
group = "source"
[[peer]]
address = "198.19.1.0/24"
group = "others"
"""
CLIENTS = '[group.clients]\nrole = "client"\n{}\n[[peer]]\naddress = "198.19.0.0/16"\ngroup = "clients"\n'.format


def client_address(n):
    return f"198.19.{10 + n // 250}.{1 + n % 250}"


class Rig:
    """Sources are in 198.19.0.0/24, the bystanders in 198.19.1.0/24."""

    def __init__(self, net, rest, budget=1024, nodes=3, router="", bystanders=True):
        self.net, self.head, self.budget, self.peers = net, network(net, nodes), budget, []
        self.cluster = Cluster(net, "a", nodes, self.text(rest, router), os.environ.get("PROGRAM", STRATUS))
        self.cluster.start()
        assert self.cluster.settle(90), "the cluster did not form"
        self.sent, self.next, self.delay = [], 0, 0
        bystanders and self.add_bystanders()

    def text(self, rest, router=""):
        return f"{self.head[0]}{router}\n{self.head[1]}[memory]\nbudget_mib = {self.budget}\n{BASE}{rest}"

    def add_bystanders(self):
        self.talker = self.connect("198.19.1.1")
        self.connect("198.19.1.2", seen=self._seen)
        background(self._talk)

    def _talk(self):
        while not self.talker.ended:
            self.sent.append(time.monotonic())
            self.talker.send(reach(route(V4, "192.0.2.0/24")[1], len(self.sent) - 1))
            time.sleep(0.2)

    def _seen(self, peer, key, path_id, value):
        if value and self.next < len(self.sent):
            self.delay = max(self.delay, time.monotonic() - self.sent[self.next])
            self.next = int.from_bytes(value[4], "big") + 1

    def late(self):
        """The bystander's longest wait since the last call."""
        waiting = time.monotonic() - self.sent[self.next] if self.next < len(self.sent) else 0
        worst, self.delay = max(self.delay, waiting), 0
        return round(worst, 2)

    def connect(self, address, families=(V4,), counts=False, **options):
        for _ in range(20):
            try:
                peer = self.net.peer(address, families, **options)
            except OSError:
                time.sleep(0.5)
                continue
            peer.got = 0
            if counts:
                peer._take = lambda body, peer=peer: setattr(peer, "got", peer.got + len(body))
            self.peers.append(peer)
            return peer
        raise OSError(f"{address} gets no session")

    def api(self, method, path, body=None, node=0, timeout=60, **query):
        connection = http.client.HTTPConnection("localhost", timeout=timeout)
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.settimeout(timeout)
        try:
            connection.sock.connect(f"{self.cluster.folder(node)}.sock")
            words = urllib.parse.urlencode({k: str(v).lower() if isinstance(v, bool) else v for k, v in query.items()})
            connection.request(method, path + "?" * bool(words) + words, body and json.dumps(body), {"Content-Type": "application/json"})
            answer = connection.getresponse()
            return answer.status, answer.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def resources(self):
        pids = [self.cluster.running[i].pid for i in self.cluster.living()]
        count = lambda what: [len(os.listdir(f"/proc/{it}/{what}")) for it in pids]
        return f"MiB {self.cluster.memory_mib()} peak {self.cluster.memory_mib('VmHWM')} fds {count('fd')} threads {count('task')}"

    def note(self, *words):
        say(*words, "|", self.resources(), "| bystander", self.late())

    def harm(self):
        lost = [f"{it.address}: {it.ended}" for it in self.peers if it.ended and it.ended != "it hung up"]
        return lost[:3] + [it[:300] for it in self.cluster.log("taking a node out of service")[:2] + self.net.log("panicked")[:1]]
