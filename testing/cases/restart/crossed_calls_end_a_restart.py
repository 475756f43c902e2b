#!/usr/bin/env python3
"""A router that is 25 ms away restarts gracefully, once, so its OPENs have the Restart State bit. Stratus dials it, and it dials Stratus at about the
same time, so that its own connection is the newer. It follows RFC 4271: it sends its OPEN there while Stratus's connection is still in OpenConfirm, and
when that is established, it closes its own with a Cease. No packet is lost, and no node fails.

The client must keep the router's 100 routes throughout, and the session must go on. CONTROL=1 makes no call of its own."""

from operating import *

ADDRESS, KEYS = "198.18.1.1", many(100)


def greeting(restarted):
    caps = bytes([1, 4, 0, 1, 0, 1]) + struct.pack("!BBIBBHHBB", 65, 4, 64001, 64, 6, 0x8000 * restarted | 120, *V4, 0x80)
    return message(1, struct.pack("!BHH4s", 4, 64001, 90, bytes([10, 0, 0, 1])) + bytes([len(caps) + 2, 2, len(caps)]) + caps)


def kind(sock):
    """The type of the next message, or None at the connection's end."""
    try:
        head = sock.recv(19, socket.MSG_WAITALL)
        sock.recv(int.from_bytes(head[16:18], "big") - 19, socket.MSG_WAITALL) if head[16:18] > b"\0\x13" else None
        return head[18] if head else None
    except ConnectionError:
        return None


def check(lab):
    assert settle(lab)
    withdrawn = []
    client = Speaker("198.19.0.1", (V4,), seen=lambda _, key, __, found: found or withdrawn.append(key))
    table = update(attribute(0x40, 1, b"\0") + attribute(0x40, 2, struct.pack("!BBI", 2, 1, 64001)) + attribute(0x40, 3, bytes([10, 0, 0, 1])), b"".join(it[1] for it in KEYS))
    listener = socket.create_server((ADDRESS, 179))
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    listener.settimeout(15)
    first = listener.accept()[0]
    first.sendall(greeting(False) + message(4) + table + update())
    assert wait_for(lambda: len(client.table) == 100, 5)
    lab.fault("delay", 25, "port=router", "way=both")
    first.close()

    # Stratus's SYN arrives a round trip before its connection is accepted. The router's own call begins between the two.
    own = socket.socket()
    own.bind((ADDRESS, 0))
    half_open = f"{socket.inet_aton(ADDRESS)[::-1].hex().upper()}:00B3 [0-9A-F:]+ 03 "
    assert wait_for(lambda: re.search(half_open, open("/proc/net/tcp").read()), 15)
    time.sleep(0.02)
    call = background(lambda: CONTROL or own.connect((SERVICE, 179)) or own.sendall(greeting(True)))
    called = listener.accept()[0]
    called.sendall(greeting(True))
    assert kind(called) == 1
    called.sendall(message(4))
    call.join()
    assert kind(called) == 4
    if not CONTROL:
        own.sendall(message(3, bytes([6, 7])))
        own.shutdown(socket.SHUT_WR)
    time.sleep(1)
    try:
        called.sendall(table + update())
        is_up = kind(called) is not None
    except OSError:
        is_up = False
    time.sleep(2)
    print(*lab.log(ADDRESS), sep="\n")
    return [f"the client was sent {len(withdrawn)} withdrawals"] * bool(withdrawn) + ["the established session was reset"] * (not is_up)


run_lab(check, config(outside="graceful_restart = true", rest=f'[[peer]]\naddress = "{ADDRESS}"\ngroup = "outside"\n'), seconds=90)
