"""Two clusters that are set up as docs/upgrade.md says, and a record of all that their nodes send to peers.

Its cases take `ROW [LAYOUT] [SEED] [ROUNDS]`, where a row is one of their functions, and `Pair` has the layouts. SECOND=1 gives each
node a `second_address`, and SIZES=1,3 sets the clusters' sizes. With SPOIL=1 the record is wrong, so resent bytes must be reported.
"""

import json
import multiprocessing
import os
import pathlib
import random
import re
import signal
import socket
import struct
import subprocess
import sys
import time

from common import SERVICE, STRATUS, background, wait_for
from speakers import SERVICE6, V4, V6, VPN, Load, say
from wiring import ON_LINK, fabric, main, segment

ROW, LAYOUT, SEED, ROUNDS = sys.argv[1:] + ["manual", "apart", "1", "8"][len(sys.argv) - 1 :]
SIZES = tuple(map(int, os.environ.get("SIZES", "3,3").split(",")))
FAMILIES = V4, V6, VPN
draw = random.Random(int(SEED))

CLIENTS = """families = ["ipv4", "ipv6", "vpnv4", "rt-constrain"]
graceful_restart = true
add_path = { receive = true, send = 2, families = ["ipv4", "ipv6", "vpnv4"] }
"""
PEERS = """
[[peer]]
address = "198.19.2.0/24"
group = "clients"
password = "secret"
[[peer]]
address = "198.19.3.0/24"
group = "clients"
default_originate = { next_hops = ["192.0.2.254", "2001:db8::fe"] }
[[peer]]
address = "198.19.4.0/24"
group = "clients"
bfd.enabled = true
"""
STEPS = ["Copying", "Pausing", "paused", "drained", "sealed", "  compared", "adopted", "adopted", "released", "speaking"]
SOURCES = socket.inet_aton(SERVICE), socket.inet_pton(socket.AF_INET6, SERVICE6)


def capture(path):
    """Notes each change of the machines that send, each reset, and bytes that differ at one sequence number."""
    tap, flows, speaker = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)), {}, None
    tap.setsockopt(socket.SOL_SOCKET, 33, 256 << 20)  # SO_RCVBUFFORCE
    tap.setsockopt(263, 23, 1)  # PACKET_IGNORE_OUTGOING

    def note(*words):
        with open(path, "a") as file:
            print(time.monotonic(), *words, file=file)

    while True:
        packet, (port, kind, *_) = tap.recvfrom(1 << 16)
        if kind == 0x800 and packet[12:16] == SOURCES[0]:
            protocol, to, tcp = packet[9], packet[16:20], packet[20 : int.from_bytes(packet[2:4], "big")]
        elif kind == 0x86DD and packet[8:24] == SOURCES[1]:
            protocol, to, tcp = packet[6], packet[24:40], packet[40 : 40 + int.from_bytes(packet[4:6], "big")]
        elif kind == 0x806 and packet[14:18] == SOURCES[0]:
            protocol = "arp"
        else:
            continue
        if not re.fullmatch(r"[nm]\d-eth1", port):
            continue
        # Just before the pause, the new nodes try source guard on each other, with probes for addresses that no host has.
        if protocol == 17 and to in (socket.inet_aton("192.0.0.8"), socket.inet_pton(socket.AF_INET6, "100::1")):
            continue
        if speaker != port[0]:
            speaker = port[0]
            note("speaker", port, protocol)
        if protocol != 6:
            continue
        source, target, sequence = struct.unpack("!HHI", tcp[:8])
        if tcp[13] & 4:
            note("reset", port, to.hex(), source)
        elif tcp[13] & 2:
            flows[to, source, target] = sequence + 1, bytearray(), bytearray()
        elif (to, source, target) in flows and len(data := tcp[tcp[12] >> 4 << 2 :]) > 1:
            first, stream, known = flows[to, source, target]
            start = (sequence - first) % (1 << 32)
            if start > len(stream) + (64 << 20):
                continue
            span, room = slice(start, start + len(data)), bytes(max(0, start + len(data) - len(stream)))
            stream += room
            known += room
            if (int.from_bytes(stream[span], "big") ^ int.from_bytes(data, "big")) & int.from_bytes(known[span], "big"):
                note("differs", port, to.hex(), start)
            stream[span], known[span] = data[::-1] if os.environ.get("SPOIL") else data, b"\xff" * len(data)


class Side:
    """One cluster. Node n<i> runs on hosts[i]."""

    def __init__(self, net, name, hosts, api, text):
        self.net, self.name, self.hosts, self.api, self.running = net, name, hosts, api, {}
        self.file, self.all = net.write(f"{name}.toml", text), range(len(hosts))

    def folder(self, i):
        return f"{self.net.files}/{self.name}{i}"

    def place(self, i):
        return ["--config", self.file, "--node", f"n{i}", "--data-dir", self.folder(i)]

    def create(self, *words):
        status, text = self.net.stratus(self.hosts[0], "cluster", "create", *words, *self.place(0))
        assert status == 0, text

    def living(self):
        return [i for i, it in self.running.items() if it.poll() is None]

    def start(self, *nodes):
        for i in set(nodes or self.all) - set(self.living()):
            # Machines differ in how long they have been up.
            uptime = str(100_000 * i + 1_000_000 * (self.hosts[i][0] == "n"))
            clock = ["unshare", "--time", "--monotonic", uptime, "--boottime", uptime]
            self.running[i] = self.net.spawn(self.hosts[i], f"{self.name}{i}", *clock, STRATUS, "run", *self.place(i), "--threads", "2")

    def signal(self, number, *nodes):
        for i in set(nodes or self.all) & set(self.living()):
            self.running[i].send_signal(number)

    def kill(self, *nodes):
        self.signal(signal.SIGKILL, *nodes)
        for i in nodes or list(self.running):
            self.running[i].wait()

    def do(self, *words, node=0, seconds=30):
        return self.net.stratus(self.hosts[node], "--api", f"127.0.0.1:{self.api}", *words, seconds=seconds)

    def state(self):
        for i in self.living():
            status, text = self.do("--json", "show", "cluster", node=i, seconds=2)
            if status == 0:
                return json.loads(text)["cluster"]
        return {}

    def speaks(self):
        return self.state().get("duty") in ("speaking", "offered", "paused")

    def settle(self):
        def is_whole():
            it = time.sleep(0.1) or self.state()
            return it and it["settled"] and (len(self.hosts) < 3 or not it["degraded"])

        assert wait_for(is_whole, 60), f"{self.name} does not settle: {self.do('show', 'cluster')[1]}"


class Pair:
    """`old` speaks. The other is on the `same` machines, `apart` from them, or apart under `routed` steering."""

    def __init__(self, net, layout, clients="", rest="", sizes=(3, 3)):
        self.net, self.record, self.read = net, pathlib.Path(net.write("wire.log", "")), 0
        self.vouches_for_ports = layout != "same"
        multiprocessing.get_context("fork").Process(target=capture, args=[self.record], daemon=True).start()
        steering = f'gateways = ["198.18.0.254", "2001:db8::fe"]\non_link = {json.dumps(ON_LINK)}'
        text = fabric(net, True) if layout == "routed" else segment(net, sizes[0], steering)
        head = text.split("[[node]]")[0].replace('role = "client"\n', f'role = "client"\n{clients}\n')
        head = head.replace("[router]\n", "[router]\ndeferral_time = 1\n")
        head += f"[memory]\nbudget_mib = 1024\n{rest}\n"
        hosts = [[f"{letter}{i}" for i in range(size)] for letter, size in zip("nn" if layout == "same" else "nm", sizes)]
        for i, host in enumerate(hosts[1] * (layout != "same")):
            net.host(host)
            net.plug(host, "eth0", "inner", f"10.1.0.2{i}/24")
            net.plug(host, "eth1", *([f"rack{i}", f"198.18.1{i}.12/24"] if layout == "routed" else ["seg"]))
            net.sh(host, f"ip route add default via 198.18.1{i}.1" * (layout == "routed"))
        last = {host: f"{1 + (host[0] == 'm')}{host[1]}" for host in hosts[0] + hosts[1]}
        net.switch("second")
        for host, number in last.items():
            net.plug(host, "eth2", "second", f"10.2.0.{number}/24")

        def entry(host, port):
            text = f'[[node]]\nname = "n{host[1]}"\naddress = "10.1.0.{last[host]}:{port}"\napi = "127.0.0.1:{port + 1}"\n'
            text += f'second_address = "10.2.0.{last[host]}:{port}"\n' * ("SECOND" in os.environ)
            return text + f'zone = "z{host[1]}"\ngateways = ["198.18.1{host[1]}.1"]\n' * (layout == "routed")

        self.old, self.new = (
            Side(net, name, them, port + 1, head + "".join(entry(it, port) for it in them))
            for name, them, port in zip("ab", hosts, (7179, 7279))
        )
        for side, words in (self.old, []), (self.new, ["--shadow"]):
            subprocess.run([STRATUS, "init", "--config", side.file], check=True, stdout=subprocess.DEVNULL)
            side.create(*words)

    def start(self):
        for step in Side.start, Side.settle:
            step(self.old)
            step(self.new)

    def command(self, verb="run", *words, sides=None):
        old, new = sides or (self.old, self.new)
        inside = ["nsenter", f"--net=/run/netns/{new.hosts[0]}", STRATUS, "upgrade", verb, "--node", "n0", "--timeout", "20s"]
        force = ["--force"] * (verb == "run" and self.vouches_for_ports)
        words = [*inside, "--from", old.file, "--to", new.file, *force, *words]
        return subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def hand_over(self, at=None, strike=None, words=()):
        """Calls `strike(command)` when the command has printed `at`. Returns a complaint unless the sessions have moved."""
        command, lines, striker = self.command("run", *words), [], None
        for line in command.stdout:
            if strike and not striker and at in line:
                striker = background(strike, command)
            lines.append(" ".join(line.split()))
        if striker:
            striker.join()
        say(f"{self.old.name} to {self.new.name}: {command.wait()}:", " | ".join(it for it in lines if not re.search("protocol|such as", it))[-700:])
        if command.returncode == 0:
            self.swap()
        return [f"the upgrade failed: {lines[-1:]}"] * bool(command.returncode)

    def swap(self):
        self.old, self.new = self.new, self.old

    def cut(self, host, is_cut):
        self.net.sh(None, f"ip link set {host}-eth0 {'nomaster' if is_cut else 'master inner'}")

    def wire(self, changes=None, resets=False):
        """Judges what was sent since the last call."""
        lines = self.record.read_text().splitlines()[self.read :]
        self.read += len(lines)
        speakers = [it for it in lines if "speaker" in it]
        found = [f"on the wire: {it}" for it in lines if "differs" in it or "reset" in it and it.endswith(" 179") and not resets][:3]
        if changes is not None and len(speakers) > changes:
            found.append(f"the speaker changed {len(speakers)} times: {speakers[:3]} to {speakers[-2:]}")
        return found + self.net.log("panicked")[:1]


def failed(**claims):
    return [name.replace("_", " ") for name, holds in claims.items() if not holds]


def connect(net, address, families=FAMILIES, **options):
    for _ in range(30):
        try:
            return net.peer(address, families, **options)
        except OSError:
            time.sleep(0.2)
    return net.peer(address, families, **options)


def varied_load(net, **options):
    """Listeners that are plain, on the link, signed, with ADD-PATH, and with a default route of ours."""
    connect(net, "198.19.7.7").hang_up(True)
    others = ["2001:db8:1::1:1", "198.18.0.200", "2001:db8::100"] * (LAYOUT != "routed")
    load = Load([f"198.19.0.{n}" for n in (1, 2, 3)], ["198.19.1.1", *others], FAMILIES, 100, paths=2, **options)
    for address, more in [
        ("198.19.1.2", {"add_path": 1}),
        ("198.19.2.1", {"password": "secret"}),
        ("198.19.3.1", {}),
        ("198.19.3.2", {"add_path": 1, "restart": 60}),
    ]:
        load.listeners.append(net.peer(address, FAMILIES, seen=load._seen, **more))
    return load


def run_row(*rows):
    main({it.__name__: it for it in rows}[ROW], 150 + 15 * int(ROUNDS))
