#!/usr/bin/env python3
"""Unused addresses of the clients' range send segments of every kind, as fast as two processes can, while two nodes of
five restart. Honest peers of that range connect one after another meanwhile. Each must have its session within 10 s,
and no established session may end (P6).

FLOOD=0 is the control.
"""

import ctypes
import multiprocessing
import random

from common import *

SENDERS, SECONDS, BATCH, MOST_S = 2 * int(os.environ.get("FLOOD", 1)), 30, 4096, 10
SYN, RST, ACK, FIN = 2, 4, 16, 1


def checksum(data):
    total = sum(struct.unpack(f"!{len(data) // 2}H", data))
    total = (total & 0xFFFF) + (total >> 16)
    return struct.pack("!H", ~(total + (total >> 16)) & 0xFFFF)


def segment(rng):
    ends = bytes([198, 19, rng.randrange(100, 112), rng.randrange(1, 255)]) + socket.inet_aton(SERVICE)
    flags, data = rng.choice([SYN, ACK, ACK, RST, FIN | ACK, SYN | ACK]), bytes(rng.choice([0, 0, 20, 1400]))
    head = struct.pack("!HHIIBBH", rng.randrange(1024, 65000), 179, rng.getrandbits(32), rng.getrandbits(32), 0x50, flags, 60000)
    tcp = head + checksum(ends + struct.pack("!HH", 6, 20 + len(data)) + head) + bytes(2) + data
    return struct.pack("!BBHHHBBH", 0x45, 0, 20 + len(tcp), 0, 0, 255, 6, 0) + ends + tcp


def flood(seed, sent):
    wire, rng = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW), random.Random(seed)
    wire.connect((SERVICE, 0))
    held = [ctypes.create_string_buffer(it, len(it)) for it in (segment(rng) for _ in range(BATCH))]
    parts = [ctypes.create_string_buffer(struct.pack("PN", ctypes.addressof(it), len(it))) for it in held]
    heads = [struct.pack("PIPNPNi4xI4x", 0, 0, ctypes.addressof(it), 1, 0, 0, 0, 0) for it in parts]
    runs = [ctypes.create_string_buffer(b"".join(heads[at : at + 512])) for at in range(0, BATCH, 512)]
    libc, end = ctypes.CDLL(None), time.monotonic() + SECONDS + MOST_S
    while time.monotonic() < end:
        sent.value += sum(max(0, libc.sendmmsg(wire.fileno(), it, 512, 0)) for it in runs)


def restart(lab):
    for node in (1, 2):
        time.sleep(8)
        lab.fault("restart", node)


def seconds_to_connect(address, peers):
    began = time.monotonic()
    while time.monotonic() < began + MOST_S:
        try:
            peers.append(Peer(address))
            break
        except OSError:
            time.sleep(0.2)
    return time.monotonic() - began


def check(lab):
    peers = [Peer(f"198.19.0.{n}") for n in range(1, 10)]
    assert wait_for(lambda: lab.ask("show", "cluster")["cluster"]["settled"], 20)
    counts = [multiprocessing.RawValue("q", 0) for _ in range(SENDERS)]
    senders = [multiprocessing.Process(target=flood, args=it, daemon=True) for it in enumerate(counts)]
    [it.start() for it in senders]
    began, times = time.monotonic(), []
    background(restart, lab)
    while time.monotonic() < began + SECONDS:
        time.sleep(0.5)
        times.append(seconds_to_connect(f"198.19.1.{len(times) + 1}", peers))
    print(f"{sum(it.value for it in counts) / (time.monotonic() - began):.0f} packets a second")
    [it.terminate() for it in senders]
    print("seconds to connect:", *(f"{it:.1f}" for it in times))
    late, lost = sum(it >= MOST_S for it in times), [it.ended for it in peers if it.ended]
    complaints = [f"{late} of {len(times)} new peers had no session within {MOST_S} s"] * bool(late)
    return complaints + [f"{len(lost)} of {len(peers)} sessions ended: {set(lost)}"] * bool(lost)


run(check, config(), nodes=5)
