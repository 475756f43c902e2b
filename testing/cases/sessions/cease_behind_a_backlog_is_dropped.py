#!/usr/bin/env python3
"""Peers with graceful restart each send 1.6 MB of UPDATEs and a Cease, and reset the connection as soon as all of it has left, as close() does while
input is unread. Only those count whose first reset was accepted, which proves that Stratus had every byte in order.
Their routes must "go at once after a NOTIFICATION". No node fails. CONTROL=1 closes with a FIN."""

from operating import *


def check(lab):
    assert settle(lab)
    client, kept, clean = Speaker("198.19.0.1", (V4,)), [], 0
    for n in range(1, 41):
        source, key = Speaker(f"198.18.1.{n}", (V4,), restart=120), route(V4, f"200.{n}.0.0/16")
        source.speaks = False
        source.send(source.announcement([key]))
        source.end_of_rib(V4)
        assert wait_for(lambda: key in client.table, 5)
        sock = source.socket.dup()
        resets = lambda: int(open("/proc/net/snmp").read().split("\nTcp:")[2].split()[13])
        source.send(b"".join(source.announcement([key], tag(it)) for it in range(30_000)) + message(3, bytes([6, 2])))
        # SIOCOUTQNSD: the bytes that have not been sent.
        while struct.unpack("i", fcntl.ioctl(sock, 0x894B, bytes(4)))[0]:
            pass
        before = resets()
        if CONTROL:
            sock.shutdown(socket.SHUT_WR)
        else:
            # Connecting to AF_UNSPEC resets it at once.
            ctypes.CDLL(None).connect(sock.fileno(), bytes(16), 16)
        went = wait_for(lambda: key not in client.table, 3)
        # A reset beyond a gap would draw a challenge, and that a second reset.
        count = resets() - before
        say(n, "went" if went else "stays", count, "resets")
        clean += count <= 1
        kept += [source.address] * (not went and count == 1)
        if len(kept) == 3:
            break
    for it in kept:
        print(*lab.log(re.escape(it) + r"\b"), sep="\n")
    return [f"the routes of {len(kept)} of {clean} peers stay, though their Cease had arrived"] * bool(kept)


run_lab(check, config(outside="graceful_restart = true"), seconds=200)
