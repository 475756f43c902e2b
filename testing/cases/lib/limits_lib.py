"""What the cases of bugs 3300 to 3303 share: a crowd of peers on a core of its own, witnesses, and a verdict."""

import collections
import multiprocessing
import os
import re
import resource
import select
import socket
import struct
import subprocess
import time
import traceback

from common import (
    HOLD_S,
    OUR_AS,
    SERVICE,
    STRATUS,
    attribute,
    background,
    message,
    proc,
    update,
    wait_for,
)
from speakers import V4, Speaker, cluster, route, say

CONTROL = bool(int(os.environ.get("CONTROL", "0")))
USUAL = attribute(0x40, 1, b"\0") + attribute(0x40, 2, b"") + attribute(0x40, 5, struct.pack("!I", 100))
os.environ.setdefault("STRATUS_LAB_THREADS", "2")
CORES = sorted(os.sched_getaffinity(0))


def setting(name, default):
    return type(default)(os.environ.get(name, default))


def pin(lab):
    """Each node gets a core of its own, and the peers get the last."""
    for n, pid in lab.pids().items():
        core = str(CORES[n % (len(CORES) - 1)])
        subprocess.run(["taskset", "-a", "-c", "-p", core, pid], stdout=subprocess.DEVNULL, check=False)
    os.sched_setaffinity(0, CORES[-1:])


def offers(*families):
    return b"".join(struct.pack("!BBHBB", 1, 4, afi, 0, safi) for afi, safi in families)


def reach(family, hop, routes, attributes=USUAL):
    return update(attribute(0x80, 14, struct.pack("!HBB", *family, len(hop)) + hop + b"\0" + routes) + attributes)


def unreach(family, routes=b""):
    return update(attribute(0x80, 15, struct.pack("!HB", *family) + routes))


def v4(first, count=1):
    return b"".join(b"\x18" + (0x100000 + n).to_bytes(3, "big") for n in range(first, first + count))


def plain(address, field, more=b""):
    return update(USUAL + attribute(0x40, 3, socket.inet_aton(address)) + more, field)


class Watch:
    """Six IPv4 witnesses in 198.19.7.0/24, of which one changes a route five times a second, and the nodes' processor time."""

    KEY = route(V4, "192.0.2.0/24")
    gap = setting("GAP", 0.2)

    def __init__(self, lab, *crowds):
        self.lab, self.crowds, self.sent, self.next, self.delay, self.worst = lab, list(crowds), [], 0, 0, 0
        self.peers = [Speaker(f"198.19.7.{n}", [V4], seen=self._seen if n == 2 else None) for n in range(1, 7)]
        self.ticks, self.at = self._ticks(), time.monotonic()
        background(self._change)

    def _change(self):
        source = self.peers[0]
        while not source.ended:
            self.sent.append(time.monotonic())
            source.send(source.announcement([self.KEY], attribute(0x80, 4, struct.pack("!I", len(self.sent)))))
            time.sleep(self.gap)

    def _seen(self, _peer, key, _id, found):
        if found and key == self.KEY and self.next < len(self.sent):
            self.delay = max(self.delay, time.monotonic() - self.sent[self.next])
            self.next = int.from_bytes(found[4], "big")

    def _ticks(self):
        return {n: sum(map(int, proc(pid, "stat").split()[13:15])) for n, pid in self.lab.pids().items()}

    def note(self, *words):
        """Prints a line, and returns the busiest node's share of a core since the last, in percent."""
        ticks, now = self._ticks(), time.monotonic()
        busy = [int((it - self.ticks.get(n, 0)) / (now - self.at)) for n, it in ticks.items()]
        late = max(self.delay, now - self.sent[self.next] if self.next < len(self.sent) else 0)
        self.ticks, self.at, self.delay, self.worst = ticks, now, 0, max(self.worst, late)
        silence = max(it.longest_silence for it in self.peers)
        say(*words, f"| busy {busy} MiB {self.lab.memory_mib()} witness late {late:.1f} silent {silence:.1f}", "out", len(self.lab.depositions()), "|", *self.crowds)
        return max(busy, default=0)

    def calm(self, name, most=30, least=0):
        """Waits until the nodes are idle."""
        start = time.monotonic()
        while time.monotonic() < start + most:
            time.sleep(2)
            if self.note(name) < 70 and time.monotonic() > start + least:
                return

    def settle(self, name, most=60):
        def is_whole():
            time.sleep(0.5)
            it = cluster(self.lab)
            return it and it["settled"]

        start = time.monotonic()
        done = wait_for(is_whole, most)
        self.note(name, "settled" if done else "NOT SETTLED", f"after {time.monotonic() - start:.1f} s")
        return done

    def complaints(self, faults=0):
        print(*(it[:260] for it in self.lab.log("in one step|out of service|afresh|giving up|ERROR|panic|" + setting("GREP", "stuck"))[:14]), sep="\n")
        if any(it.lag_s > 2 for it in self.crowds):
            raise RuntimeError("the peers were starved")
        deposed = max(len(self.lab.depositions()) - faults, 0)
        lost = sum(it.count(it.EXPIRED, it.CLOSED) for it in self.crowds)
        ended = [it.ended for it in self.peers if it.ended]
        found = [f"{deposed} times a healthy node was taken out of service"] * bool(deposed)
        found += [f"{lost} sessions of the crowd ended"] * bool(lost)
        found += [f"{len(ended)} of 6 witnesses' sessions ended: {set(ended)}"] * bool(ended)
        return found + [f"a witness's route waited for {self.worst:.0f} s"] * (self.worst > 30)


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
            except Exception:  # noqa: BLE001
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
        counts = f"{self.count(self.UP)} up {self.count(self.EXPIRED)} expired {self.count(self.CLOSED)} closed"
        return f"[{counts}, {sum(self.received) >> 20} MiB, silent {max(self.silence):.1f}, own lag {self.lag_s:.2f}]"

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
                unsent[n] = opening(self.addresses[n], self.hold_s, self.capabilities(n) if callable(self.capabilities) else self.capabilities)
                greetings[n] = b""
            elif sockets[n] and verb in ("close", "reset"):
                sockets[n].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", verb == "reset", 0))
                end(n, self.DOWN)
            elif sockets[n]:
                write(n, self.actions[verb](n))

        known = proc("sys", "net/ipv4/tcp_available_congestion_control").split()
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


def route_memory(lab):
    """The share of route memory that each node uses, in percent."""
    return [int(it) for it in re.findall(r"routes:(\d+)%", lab.on(0, STRATUS, "show", "cluster").stdout)]


def communities(owner, size):
    return attribute(0xC0, 8, b"".join(struct.pack("!HH", owner + 1, n) for n in range(size // 4)))
