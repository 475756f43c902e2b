"""Clusters of real processes whose programs, disks and cables a check controls, and an RTR cache beside them."""

import functools
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import time

from common import STRATUS, background, proc, wait_for
from wiring import LIBC, segment


def socket_on(host):
    with open("/proc/thread-self/ns/net") as here, open(f"/run/netns/{host}") as there:
        LIBC.setns(there.fileno(), 0)
        try:
            return socket.socket()
        finally:
            LIBC.setns(here.fileno(), 0)


def until(condition, seconds, pause=0.05):
    return wait_for(lambda: condition() or time.sleep(pause), seconds)


def network(net, nodes):
    """Returns the sections [router] and [steering]. Peers of 198.19.0.0/16 live on the host `p`."""
    segment(net, nodes, "")
    net.sh("p", "ip route replace default via 10.9.0.1 congctl cubic || true")
    os.environ["XDG_STATE_HOME"] = f"{net.files}/notes"
    router = '[router]\nasn = 65000\nrouter_id = "198.18.0.1"\naddresses = ["198.18.0.1"]\n'
    return router, '[steering]\ninterface = "eth1"\ngateways = ["198.18.0.254"]\n'


class Cluster:
    def __init__(self, net, name, size, text, program=STRATUS, port=7179, shadow=False, threads="2"):
        self.net, self.name, self.all, self.program, self.port = net, name, range(size), program, port
        self.running, self.threads, self.tail = {}, threads, ""
        self.file = self.write(text, f"{name}.toml")
        subprocess.run([program, "init", "--config", self.file], check=True, stdout=subprocess.DEVNULL)
        words = ["nsenter", "--net=/run/netns/n0", program, "--json", "cluster", "create", *["--shadow"] * shadow, *self.place(0)]
        self.tail = f'[cluster]\nid = "{json.loads(subprocess.check_output(words))["id"]}"\n'

    def write(self, text, name):
        entry = '[[node]]\nname = "n{0}"\naddress = "10.1.0.1{0}:{1}"\napi = "127.0.0.1:{2}"\n'
        return self.net.write(name, text + "".join(entry.format(i, self.port, self.port + 1) for i in self.all) + self.tail)

    def folder(self, i):
        return f"{self.net.files}/{self.name}{i}"

    def place(self, i):
        return ["--config", self.file, "--node", f"n{i}", "--data-dir", self.folder(i)]

    def living(self):
        return [i for i, it in self.running.items() if it.poll() is None]

    def start(self, *nodes):
        for i in set(nodes or self.all) - set(self.living()):
            self.running[i] = self.net.spawn(f"n{i}", f"{self.name}{i}", self.program, "run", *self.place(i), "--threads", self.threads)

    def signal(self, number, *nodes):
        for i in set(nodes or self.all) & set(self.living()):
            self.running[i].send_signal(number)

    def kill(self, *nodes):
        self.signal(signal.SIGSTOP, *nodes)
        self.signal(signal.SIGKILL, *nodes)
        for i in nodes or self.all:
            self.running[i].wait()

    def cable(self, i, is_plugged):
        self.net.sh(None, f"ip link set n{i}-eth0 {'master inner' if is_plugged else 'nomaster'}")

    def save_disks(self):
        for i in self.all:
            shutil.copytree(self.folder(i), self.folder(i) + ".old", dirs_exist_ok=True, ignore=shutil.ignore_patterns("*.sock", "*.new", "*.tmp"))

    def spoil_disk(self, i, how):
        if how != "same":
            shutil.rmtree(self.folder(i))
        if how == "old":
            shutil.copytree(self.folder(i) + ".old", self.folder(i))

    def do(self, *words, node=None, seconds=60):
        node = self.living()[0] if node is None else node
        words = ["nsenter", f"--net=/run/netns/n{node}", "timeout", str(seconds), self.program, "--api", f"127.0.0.1:{self.port + 1}", *words]
        done = subprocess.run(words, capture_output=True, text=True, check=False)
        return done.returncode, done.stdout + done.stderr

    def apply(self, text, *flags, **options):
        return self.do("config", "apply", "--force", *flags, self.write(text, "next.toml"), **options)

    def state(self):
        for i in self.living():
            status, text = self.do("--json", "show", "cluster", node=i, seconds=2)
            if status == 0:
                return json.loads(text)["cluster"]
        return {}

    def stats(self):
        return [it["stats"] for it in self.state().get("nodes", []) if it.get("stats")]

    def settle(self, seconds=60):
        return until(lambda: (it := self.state()) and it["settled"] and not it["degraded"], seconds, 0.2)

    def cpu_s(self):
        fields = [proc(self.running[i].pid, "stat").rsplit(")", 1)[1].split() for i in self.living()]
        return sum(int(it[11]) + int(it[12]) for it in fields) / 100

    def memory_mib(self, field="VmRSS"):
        return [int(re.search(field + r":\s+(\d+)", proc(self.running[i].pid, "status"))[1]) >> 10 for i in self.living()]

    def hand_over_to(self, other, *flags):
        words = [STRATUS, "upgrade", "run", "--node", "n0", "--timeout", "40s", "--from", self.file, "--to", other.file, *flags]
        done = subprocess.run(["nsenter", "--net=/run/netns/n0", *words], capture_output=True, text=True, check=False)
        return done.returncode, done.stdout + done.stderr

    def log(self, pattern):
        return [it for it in self.net.log(pattern) if re.search(rf"\[{self.name}\d\.log\]$", it)]


class Cache:
    """An RTR cache at 10.1.0.100:3323. `roas` maps a /24's number to its origin. It refuses connections before `opens_at`."""

    def __init__(self, net, roas):
        net.host("c")
        net.plug("c", "eth0", "inner", "10.1.0.100/24")
        self.history, self.opens_at, self.routers = [dict(roas)], 0, []
        self.server = socket_on("c")
        self.server.bind(("10.1.0.100", 3323))
        self.server.listen()
        self._difference = functools.cache(self._difference)
        self._difference(None, 0)
        background(self._listen)

    def change(self, roas):
        self.history.append(dict(roas))
        for it in self.routers[-3:]:
            try:
                it.send(struct.pack("!BBHII", 1, 0, 1, 12, len(self.history) - 1))
            except OSError:
                pass

    def _difference(self, since, serial):
        if since == serial:
            return b""
        old, new = {} if since is None else self.history[since], self.history[serial]
        records = [(0, it) for it in old.items() if new.get(it[0]) != it[1]] + [(1, it) for it in new.items() if old.get(it[0]) != it[1]]
        return b"".join(struct.pack("!BBHI4BII", 1, 4, 0, 20, flag, 24, 24, 0, n << 8, origin) for flag, (n, origin) in records)

    def _listen(self):
        while True:
            background(self._serve, self.server.accept()[0])

    def _serve(self, router):
        stream = router.makefile("rb")
        try:
            while time.monotonic() > self.opens_at and len(head := stream.read(8)) == 8:
                body, serial = stream.read(int.from_bytes(head[4:], "big") - 8), len(self.history) - 1
                pdus = self._difference(int.from_bytes(body, "big") if head[1] == 1 else None, serial)
                router.sendall(struct.pack("!BBHI", 1, 3, 1, 8) + pdus + struct.pack("!BBH5I", 1, 7, 1, 24, serial, 3600, 600, 7200))
                self.routers += [router] * (router not in self.routers)
        except OSError:
            pass
        stream.close()
        router.close()
