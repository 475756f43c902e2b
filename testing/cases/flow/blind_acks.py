#!/usr/bin/env python3
"""Each node sends to peers through a link of 30 Mbit/s with a deep queue. A client asks for a table of 4 MB again and
again, and acknowledges every byte as soon as its node has sent it. It has a tap before the queue, so it never guesses
wrong. Each change must still reach the other clients within 0.25 s, and no session may end (P6).

LIE=0 is the control.
"""

import ctypes

from common import *

LIAR, SECONDS, NODES, MOST_S = "198.19.2.1", 7, 3, 0.25


def enter_if_switch(path):
    if not os.readlink(path).startswith("net:"):
        return False
    with open(path) as net:
        return ctypes.CDLL(None).setns(net.fileno(), 0) == 0 and "segment0" in dict(socket.if_nameindex()).values()


def cap_and_tap(lab, taps):
    """Runs on a thread of its own, which moves to the switch's namespace. The nodes' parent holds that."""
    held = "/proc/" + re.search(r"PPid:\s+(\d+)", proc(lab.pids()[0], "status"))[1] + "/fd"
    assert any(enter_if_switch(f"{held}/{it}") for it in os.listdir(held))
    for node in range(NODES):
        commands = [f"ip link add queue{node} up txqueuelen 1000 type ifb"]
        commands += [f"tc qdisc add dev queue{node} root tbf rate 30mbit burst 80000 limit 30mb"]
        commands += [f"tc qdisc replace dev segment{node} clsact"]
        commands += [f"tc filter add dev segment{node} ingress prio 2 u32 match u32 0 0 action mirred egress redirect dev queue{node}"]
        [subprocess.run(it.split(), check=True) for it in commands]
        taps.append(socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM))
        taps[-1].bind((f"segment{node}", 3))


def checksum(data):
    total = sum(struct.unpack(f"!{len(data) // 2}H", data))
    total = (total & 0xFFFF) + (total >> 16)
    return struct.pack("!H", ~(total + (total >> 16)) & 0xFFFF)


def acknowledge(tap):
    wire, ends = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW), socket.inet_aton(LIAR) + socket.inet_aton(SERVICE)
    while True:
        packet, (*_, kind, _, _) = tap.recvfrom(64)
        if kind == socket.PACKET_OUTGOING or packet[9] != 6 or packet[16:20] != ends[:4]:
            continue
        port, seq, ack, words = struct.unpack("!HIIB", packet[22:33])
        if size := int.from_bytes(packet[2:4], "big") - 20 - (words >> 4) * 4:
            head = struct.pack("!HHIIBBH", port, 179, ack, (seq + size) % 2**32, 0x50, 16, 65535)
            tcp = head + checksum(ends + struct.pack("!HH", 6, 20) + head) + bytes(2)
            wire.sendto(struct.pack("!BBHHHBBH", 0x45, 0, 40, 0, 0, 255, 6, 0) + ends + tcp, (SERVICE, 0))


def refresh(liar):
    while liar.send(message(5, bytes([0, 1, 0, 1]))):
        time.sleep(0.2)


def check(lab):
    source, taps = Peer("198.19.0.1", keep=False), []
    for n in range(4000):
        source.announce(f"20.{n >> 8}.{n & 255}.0/24", attribute(0xC0, 8, struct.pack("!HH", 1, n) * 250))
    liar, others = Peer(LIAR, keep=False), [Peer(f"198.19.1.{n}") for n in range(1, 13)]
    assert wait_for(lambda: all(it.received > 4e6 for it in others + [liar]), 20)
    assert wait_for(lambda: lab.ask("show", "cluster")["cluster"]["settled"], 20)
    background(cap_and_tap, lab, taps).join()
    assert len(taps) == NODES
    [background(acknowledge, it) for it in taps if os.environ.get("LIE") != "0"]
    background(refresh, liar)
    times = []
    for n in range(SECONDS * 2):
        time.sleep(0.5)
        began, prefix = time.monotonic(), f"30.{n}.0.0/16"
        source.announce(prefix)
        wait_for(lambda: all(it.has(prefix) for it in others), MOST_S)
        times.append(time.monotonic() - began)
    print(f"the liar got {liar.received >> 20} MiB; seconds for a change:", *(f"{it:.2f}" for it in times))
    late = sum(it >= MOST_S for it in times)
    return [f"{late} of {len(times)} changes took {MOST_S} s"] * bool(late) + damage(lab, others + [source])


run(check, config(), nodes=NODES)
