#!/usr/bin/env python3
"""A peer floods 300 sessions of its own, whose sequence numbers it knows, as fast as two processes can. It also forges a
few segments on the ports of twenty bystanders, blindly, so that those count as flooded too. They must keep their sessions,
and each of their announcements must reach another peer within 3 s (P6).

FLOOD=0 is the control.
"""

import ctypes
import multiprocessing
import random

from common import *

SENDERS, SECONDS, MOST_S = 2 * int(os.environ.get("FLOOD", 1)), 20, 3
OWN = int(os.environ.get("OWN", 300))


def checksum(data):
    total = sum(struct.unpack(f"!{len(data) // 2}H", data))
    total = (total & 0xFFFF) + (total >> 16)
    return struct.pack("!H", ~(total + (total >> 16)) & 0xFFFF)


def segment(end, seq, ack, size=0):
    ends = socket.inet_aton(end[0]) + socket.inet_aton(SERVICE)
    head = struct.pack("!HHIIBBH", end[1], 179, seq % 2**32, ack % 2**32, 0x50, 16, 60000)
    tcp = head + checksum(ends + struct.pack("!HH", 6, 20 + size) + head) + bytes(2 + size)
    return struct.pack("!BBHHHBBH", 0x45, 0, 20 + len(tcp), 0, 0, 255, 6, 0) + ends + tcp


def raw():
    wire = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    wire.connect((SERVICE, 0))
    return wire


def numbers_of(ends):
    found = {}
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP) as tap:
        while not ends <= found.keys():
            packet = tap.recv(100)
            port, theirs, ours = struct.unpack("!HII", packet[22:32])
            found[socket.inet_ntoa(packet[16:20]), port] = ours, theirs
    return [(it, *found[it]) for it in ends]


def flood(packets, sent):
    wire, held = raw(), [ctypes.create_string_buffer(it, len(it)) for it in (packets * 512)[:512]]
    parts = [ctypes.create_string_buffer(struct.pack("PN", ctypes.addressof(it), len(it))) for it in held]
    heads = [struct.pack("PIPNPNi4xI4x", 0, 0, ctypes.addressof(it), 1, 0, 0, 0, 0) for it in parts]
    run = ctypes.create_string_buffer(b"".join(heads))
    libc, end = ctypes.CDLL(None), time.monotonic() + SECONDS + MOST_S
    while time.monotonic() < end:
        sent.value += max(0, libc.sendmmsg(wire.fileno(), run, 512, 0))


def forge(ends):
    wire = raw()
    while True:
        time.sleep(0.01)
        [wire.send(segment(it, random.getrandbits(32), random.getrandbits(32))) for it in ends * 2]


def check(lab):
    watcher = Peer("198.19.0.1")
    own = [Peer(f"198.19.{2 + n // 200}.{1 + n % 200}", keep=False) for n in range(OWN)]
    peers = [Peer(f"198.19.1.{n}", keep=False) for n in range(1, 21)]
    assert wait_for(lambda: lab.ask("show", "cluster")["cluster"]["settled"], 20)
    numbers = numbers_of({it.socket.getsockname() for it in own})
    packets = [segment(end, seq - 100_000, ack, 1400) for end, seq, ack in numbers]
    counts = [multiprocessing.RawValue("q", 0) for _ in range(SENDERS)]
    senders = [multiprocessing.Process(target=flood, args=(packets, it), daemon=True) for it in counts]
    [it.start() for it in senders]
    background(forge, [it.socket.getsockname() for it in peers])
    began, times = time.monotonic(), []
    time.sleep(2)
    while time.monotonic() < began + SECONDS:
        prefixes, sent_at = [f"20.{len(times)}.{n}.0/24" for n in range(len(peers))], time.monotonic()
        [peer.announce(it) for peer, it in zip(peers, prefixes)]
        wait_for(lambda: all(map(watcher.has, prefixes)), MOST_S)
        times.append(time.monotonic() - sent_at)
        time.sleep(0.5)
    print(f"{sum(it.value for it in counts) / (time.monotonic() - began):.0f} packets a second")
    [it.terminate() for it in senders]
    print("seconds for all twenty:", *(f"{it:.2f}" for it in times))
    late = sum(it >= MOST_S for it in times)
    return [f"{late} of {len(times)} times an announcement took {MOST_S} s"] * bool(late) + damage(lab, peers + [watcher])


run(check, config())
