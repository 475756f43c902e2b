"""Linux's socket options for TCP-AO."""

import ctypes
import dataclasses
import ipaddress
import socket
import struct

ADD_KEY, DELETE_KEY, INFO = 38, 39, 40
REPAIR, REPAIR_QUEUE, QUEUE_SEQ = 19, 20, 21
RECEIVE_QUEUE, SEND_QUEUE = 1, 2
ALGORITHMS = {
    "hmac-sha-1-96": ("hmac(sha1)", 12),
    "aes-128-cmac-96": ("cmac(aes128)", 12),
    "hmac-sha-256-96": ("hmac(sha256)", 12),
    "hmac-sha-256-128": ("hmac(sha256)", 16),
}


@dataclasses.dataclass(frozen=True)
class Key:
    password: str
    algorithm: str
    send_id: int
    receive_id: int
    include_options: bool = True


def _peer(sock, address):
    """Its `sockaddr`, and the length of its prefix."""
    packed = ipaddress.ip_address(address).packed
    return struct.pack("H", sock.family) + bytes(6 if len(packed) == 16 else 2) + packed, 8 * len(packed)


def add(sock, address, key):
    (name, bits), (algorithm, mac_bytes), secret = _peer(sock, address), ALGORITHMS[key.algorithm], key.password.encode()
    numbers = bits, key.send_id, key.receive_id, mac_bytes, 0 if key.include_options else 2, len(secret)
    sock.setsockopt(socket.IPPROTO_TCP, ADD_KEY, struct.pack("128s64s10x6B80s", name, algorithm.encode(), *numbers, secret))


def ask_for(sock, key):
    """Sets the RNextKeyID."""
    sock.setsockopt(socket.IPPROTO_TCP, INFO, struct.pack("I3xB40x", 2, key.receive_id))


def delete(sock, address, key):
    """The kernel refuses that while the key is in use."""
    name, bits = _peer(sock, address)
    sock.setsockopt(socket.IPPROTO_TCP, DELETE_KEY, struct.pack("128s10x3B3x", name, bits, key.send_id, key.receive_id))


def info(sock):
    """The SendID of its current key, and how many segments had a right MAC and a wrong one."""
    # The kernel reads the buffer first, and Python's own would not be cleared.
    buffer, length = ctypes.create_string_buffer(48), ctypes.c_int(48)
    assert ctypes.CDLL(None).getsockopt(sock.fileno(), socket.IPPROTO_TCP, INFO, buffer, ctypes.byref(length)) == 0
    return struct.unpack("6xBxQQ24x", buffer.raw)


def next_number(sock, queue, new=None):
    """The next sequence number of a queue. A socket must not be in use meanwhile. One that has yet to connect takes a `new` one as its ISN."""
    sock.setsockopt(socket.IPPROTO_TCP, REPAIR, 1)
    sock.setsockopt(socket.IPPROTO_TCP, REPAIR_QUEUE, queue)
    if new is not None:
        sock.setsockopt(socket.IPPROTO_TCP, QUEUE_SEQ, struct.pack("I", new))
    (number,) = struct.unpack("I", sock.getsockopt(socket.IPPROTO_TCP, QUEUE_SEQ, 4))
    sock.setsockopt(socket.IPPROTO_TCP, REPAIR, -1)
    return number
