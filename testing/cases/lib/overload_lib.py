"""What the cases on overload share: a run of `stratus-lab` whose nodes and peers have separate cores.

`play(scenario, ...)` gives the last `PEER_CORES` of this process's cores to the lab and its peers, and the others to the nodes.
It reports how busy either set was in each second, so that a failure can be laid to the nodes.
"""

import collections
import json
import multiprocessing
import os
import random
import re
import resource
import select
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

from common import (
    HOLD_S,
    LAB,
    OUR_AS,
    SERVICE,
    STRATUS,
    attribute,
    message,
    proc,
    update,
)


def setting(name, default):
    return type(default)(os.environ.get(name, default))


def split_cores(peer_cores):
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= peer_cores:
        print(f"it needs more than {peer_cores} cores", file=sys.stderr)
        sys.exit(2)
    return cores[:-peer_cores], cores[-peer_cores:]


def pinned_program(folder, cores, each=0):
    """A program that runs the unchanged one on these cores. With `each`, every node has so many to itself."""
    path = os.path.join(folder, "stratus")
    listed = lambda some: ",".join(map(str, some))
    cases = "".join(f'*"--node n{n} "*) on={listed(cores[n * each : (n + 1) * each])};;\n' for n in range(len(cores) // each)) if each else ""
    with open(path, "w") as file:
        file.write(f'#!/bin/sh\n[ "$1" = run ] || exec {STRATUS} "$@"\non={listed(cores)}\ncase "$* " in\n{cases}esac\nexec taskset -c $on {STRATUS} "$@"\n')
    os.chmod(path, 0o755)
    return path


class Load:
    """The share of each second for which two sets of cores were busy."""

    def __init__(self, *sets):
        self.sets, self.seconds = sets, []
        threading.Thread(target=self._watch, daemon=True).start()

    def _read(self):
        rows = {it[0]: list(map(int, it[1:9])) for it in map(str.split, Path("/proc/stat").read_text().splitlines()) if it[0].startswith("cpu")}
        return [[sum(column) for column in zip(*(rows[f"cpu{n}"] for n in cores))] for cores in self.sets]

    def _watch(self):
        before = self._read()
        while True:
            time.sleep(1)
            now = self._read()
            spent = [[b - a for a, b in zip(old, new)] for old, new in zip(before, now)]
            self.seconds.append([100 - 100 * (it[3] + it[4]) // max(sum(it), 1) for it in spent])
            before = now

    def say(self):
        for at, name in enumerate(["nodes'", "peers'"]):
            print(f"busy % of the {name} cores, by second:", *(it[at] for it in self.seconds), flush=True)


class Played:
    def log(self, pattern):
        return [it for it in self.lines if re.search(pattern, it)]


def play(scenario, *options, peer_cores=2, each=0, seconds=170, watch=None):
    """Runs a scenario, given as text. Returns its status, what it said, its report and the nodes' logs."""
    if not LAB or not STRATUS:
        print("put stratus and stratus-lab on PATH", file=sys.stderr)
        sys.exit(2)
    nodes, peers = split_cores(setting("PEER_CORES", peer_cores))
    os.sched_setaffinity(0, peers)
    folder = tempfile.mkdtemp(prefix="overload-")
    logs = os.environ.get("STRATUS_LAB_LOGS") or os.path.join(folder, "logs")
    os.makedirs(logs, exist_ok=True)
    file, report = os.path.join(folder, "scenario.toml"), os.path.join(folder, "report.json")
    Path(file).write_text(scenario)
    env = dict(os.environ, STRATUS_BIN=pinned_program(folder, nodes, setting("EACH", each)), STRATUS_LAB_LOGS=logs, TMPDIR=folder)
    played, load = Played(), Load(nodes, peers)
    played.said, played.folder = [], folder
    lab = subprocess.Popen([LAB, "run", file, "--json", report, *map(str, options)], env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    timer = threading.Timer(seconds, lab.terminate)
    timer.daemon = True
    timer.start()
    if watch:
        threading.Thread(target=watch, args=(lab, played), daemon=True).start()
    start = time.monotonic()
    for line in lab.stdout:
        played.said.append(line)
        if len(played.said) < setting("LINES", 60):
            print(f"{time.monotonic() - start:5.1f} {line.rstrip()[:400]}", flush=True)
    played.status, played.load = lab.wait(), load
    load.say()
    played.report = json.loads(Path(report).read_text()) if os.path.exists(report) else None
    paths = [os.path.join(logs, it) for it in os.listdir(logs) if it.endswith(".log")]
    played.lines = sorted(f"{it.strip()} [{os.path.basename(p)}]" for p in paths for it in Path(p).read_text(errors="replace").splitlines())
    shutil.rmtree(folder, ignore_errors=True)
    return played


def children(pid):
    """All processes below one."""
    found = [int(it) for task in _tasks(pid) for it in proc(pid, f"task/{task}/children").split()]
    return found + [it for child in found for it in children(child)]


def _tasks(pid):
    try:
        return os.listdir(f"/proc/{pid}/task")
    except OSError:
        return []


def nodes_below(pid):
    found = {}
    for child in children(pid):
        words = proc(child, "cmdline").split("\0")
        if words[1:2] == ["run"] and "--node" in words:
            found[int(words[words.index("--node") + 1][1:])] = child
    return dict(sorted(found.items()))


def pin_nodes(lab, peer_cores=2, each=0):
    """In an open lab: leaves the last cores to this process and its children, and gives the nodes the others."""
    nodes, peers = split_cores(setting("PEER_CORES", peer_cores))
    for number, pid in lab.pids().items():
        own = nodes[number * each : (number + 1) * each] if each else nodes
        subprocess.run(["taskset", "-a", "-c", "-p", ",".join(map(str, own)), pid], stdout=subprocess.DEVNULL, check=False)
    os.sched_setaffinity(0, peers)
    return Load(nodes, peers)


def client_address(n):
    return f"198.19.{16 + n // 250}.{1 + n % 250}"


def opening(address, hold_s, capabilities=b""):
    caps = bytes([1, 4, 0, 1, 0, 1, 2, 0]) + struct.pack("!BBI", 65, 4, OUR_AS) + capabilities
    head = struct.pack("!BHH4s", 4, OUR_AS, hold_s, socket.inet_aton(address))
    return message(1, head + bytes([len(caps) + 2, 2, len(caps)]) + caps)


class Crowd:
    """Many iBGP clients in a process of their own. They read all at once, count the bytes, and keep their hold timers.

    `lag_s` is the longest time for which that process did not look at its sockets and timers.
    """

    DOWN, OPENING, UP, EXPIRED, CLOSED = range(5)

    def __init__(self, addresses, hold_s=HOLD_S, first=lambda n: b"", capabilities=b"", actions=None, dials_per_s=1000):
        self.dials_per_s = dials_per_s
        self.addresses, self.hold_s, self.first, self.capabilities, self.actions = list(addresses), hold_s, first, capabilities, actions or {}
        count = len(self.addresses)
        self.state, self.received = multiprocessing.RawArray("b", count), multiprocessing.RawArray("q", count)
        self.silence, self._lag = multiprocessing.RawArray("d", count), multiprocessing.RawValue("d")
        self.refused = multiprocessing.RawValue("q")
        self.pipe, theirs = multiprocessing.Pipe()
        parent = os.getpid()
        if not os.fork():
            try:
                self._serve(theirs, parent)
            finally:
                if sys.exception():
                    traceback.print_exc()
                os._exit(0)

    def order(self, verb, some=None):
        """`connect`, `close`, `reset`, or the name of one of the `actions`, which gives each client bytes to send."""
        self.pipe.send((verb, range(len(self.addresses)) if some is None else some))

    def count(self, *states):
        return sum(bytes(self.state).count(it) for it in states)

    @property
    def lag_s(self):
        return self._lag.value

    def __str__(self):
        counts = f"{self.count(self.UP)} up, {self.count(self.OPENING)} opening, {self.count(self.EXPIRED)} timed out, {self.count(self.CLOSED)} closed, {self.refused.value} dialled again"
        return f"{counts}; {sum(self.received) >> 20} MiB read; longest silence {max(self.silence):.1f} s; own lag {self.lag_s:.2f} s"

    def _serve(self, pipe, parent):
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        count, poll, buffer = len(self.addresses), select.epoll(), bytearray(1 << 20)
        sockets, heard, spoke, unsent, by_fd = [None] * count, [0] * count, [0] * count, {}, {}
        greetings = {}
        state, received, silence, orders = self.state, self.received, self.silence, collections.deque()

        def end(n, why):
            if sockets[n]:
                del by_fd[sockets[n].fileno()]
                sockets[n].close()
            sockets[n], state[n] = None, why
            unsent.pop(n, None)

        def fail(n):
            if state[n] == self.OPENING:
                self.refused.value += 1
                orders.append(("connect", n))
            end(n, self.CLOSED if state[n] == self.UP else self.OPENING)

        def write(n, data=b""):
            data = bytes(unsent.pop(n, b"")) + data if data else unsent.pop(n)
            try:
                data = memoryview(data)[sockets[n].send(data) :]
            except BlockingIOError:
                pass
            except OSError:
                return fail(n)
            spoke[n] = time.monotonic()
            if data:
                unsent[n] = data

        def greet(n, more):
            """Answers the OPEN, and sends its first routes only after the KEEPALIVE."""
            had, greetings[n] = len(greetings[n]), greetings[n] + more
            length = int.from_bytes(greetings[n][16:18], "big") if len(greetings[n]) >= 19 else 1 << 16
            if had < length <= len(greetings[n]):
                write(n, message(4))
            if sockets[n] and greetings[n][length : length + 19] == message(4):
                state[n] = self.UP
                write(n, self.first(n) or message(4))

        def read(n):
            try:
                size = sockets[n].recv_into(buffer, 0, socket.MSG_TRUNC * (state[n] == self.UP))
            except BlockingIOError:
                return False
            except OSError:
                size = 0
            now = time.monotonic()
            if not size:
                fail(n)
                return True
            if state[n] == self.UP:
                silence[n] = max(silence[n], now - heard[n])
            else:
                greet(n, bytes(buffer[:size]))
            heard[n] = now
            received[n] += size
            return True

        def obey(verb, n):
            if verb == "connect":
                end(n, self.OPENING)
                it = sockets[n] = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
                it.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                it.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, congestion_control)
                it.bind((self.addresses[n], 0))
                it.connect_ex((SERVICE, 179))
                by_fd[it.fileno()], received[n] = n, 0
                poll.register(it, select.EPOLLIN)
                unsent[n] = opening(self.addresses[n], self.hold_s, self.capabilities)
                greetings[n] = b""
            elif sockets[n] and verb in ("close", "reset"):
                sockets[n].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", verb == "reset", 0))
                end(n, self.DOWN)
            elif sockets[n]:
                write(n, self.actions[verb](n))

        known = Path("/proc/sys/net/ipv4/tcp_available_congestion_control").read_text().split()
        congestion_control = b"cubic" if "cubic" in known else b"reno"
        ticked = dialled = time.monotonic()
        while os.getppid() == parent:
            while pipe.poll():
                verb, some = pipe.recv()
                orders.extend((verb, n) for n in some)
            dialled = max(dialled, time.monotonic() - 0.05)
            for _ in range(min(len(orders), 500)):
                if orders[0][0] == "connect":
                    if dialled > time.monotonic():
                        break
                    dialled += 1 / self.dials_per_s
                obey(*orders.popleft())
            for fd, _ in poll.poll(0.002 if orders else 0.02, 2000):
                if fd in by_fd:
                    read(by_fd[fd])
            time.sleep(0.002)
            if (now := time.monotonic()) < ticked + 0.05:
                continue
            self._lag.value, ticked = max(self._lag.value, now - ticked), now
            for n in list(unsent):
                write(n)
            for n in [n for n in range(count) if state[n] == self.UP and (now > spoke[n] + self.hold_s / 3 or now > heard[n] + self.hold_s)]:
                if now > heard[n] + self.hold_s and not read(n):
                    silence[n] = now - heard[n]
                    end(n, self.EXPIRED)
                elif sockets[n] and n not in unsent and now > spoke[n] + self.hold_s / 3:
                    write(n, message(4))


VPN_CAPABILITIES = bytes([1, 4, 0, 1, 0, 128, 1, 4, 0, 1, 0, 132])
VPN_FAMILIES = 'families = ["vpnv4", "rt-constrain"]'


def vpn_tables(pes, classes, more=b""):
    """What each edge router first sends: its memberships, and its VPN routes.

    Each class says in how many such VPNs a router is, how many routers one has, and how many routes each sends into it.
    """
    rng, vrfs, count = random.Random(1), [[] for _ in range(pes)], 0
    for each, size, routes in classes:
        for _ in range(each):
            order = rng.sample(range(pes), pes)
            for at in range(0, pes, size):
                count += 1
                for pe in order[at : at + size]:
                    vrfs[pe].append((struct.pack("!HHI", 2, OUR_AS, count), routes))
    usual = attribute(0x40, 1, b"\0") + attribute(0x40, 2, b"") + attribute(0x40, 5, struct.pack("!I", 100))
    end_of_rib, tails = lambda safi: update(attribute(0x80, 15, struct.pack("!HB", 1, safi))), [struct.pack("!H", it) for it in range(250)]

    def table(pe):
        hop = socket.inet_aton(client_address(pe))
        memberships = b"".join(b"\x60" + struct.pack("!I", OUR_AS) + target for target, _ in vrfs[pe])
        words = [update(attribute(0x80, 14, struct.pack("!HBB", 1, 132, 4) + hop + b"\0" + memberships) + usual), end_of_rib(132)]
        head = struct.pack("!HBB", 1, 128, 12) + bytes(8) + hop + b"\0"
        for number, (target, routes) in enumerate(vrfs[pe]):
            start = b"\x70\0\1\1\0\1" + hop + struct.pack("!HB", number, 10)
            words.append(update(attribute(0x80, 14, head + start + start.join(tails[:routes])) + usual + attribute(0xC0, 16, target) + more))
        return b"".join(words) + end_of_rib(128)

    return [table(it) for it in range(pes)]


START = time.monotonic()


def say(*words):
    print(f"{time.monotonic() - START:6.1f}", *words, flush=True)
