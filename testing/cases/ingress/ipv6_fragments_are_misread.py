#!/usr/bin/env python3
"""A signed IPv6 peer's segments are cut into fragments on their way, some of which come in reverse order. It announces
30,000 prefixes, and its session's owner is killed meanwhile. A client must get them all, and no session may end."""

from operating import *

PEER, PREFIXES, LIBC = "2001:db8:2::2", 30_000, ctypes.CDLL(None, use_errno=True)
NEW_NETWORK, SET_INTERFACE, BARE_TUNNEL, FRAGMENT_BYTES = 0x40000000, 0x400454CA, 0x1001, 600
FAR = '[group.far]\nrole = "client"\npassword = "secret"\n[[peer]]\naddress = "2001:db8:2::/64"\ngroup = "far"\n'
shell = lambda script: subprocess.run(["sh", "-ec", script], check=True)


def cut(tunnel, segments):
    """No router fragments IPv6, and Linux does not fragment its own TCP, so this does it by hand."""
    while True:
        packet = os.read(tunnel, 1 << 16)
        body, parts = packet[40:], [packet]
        if len(body) > FRAGMENT_BYTES:
            segments.append(len(body))
            parts = []
            for at in range(0, len(body), FRAGMENT_BYTES):
                part = body[at : at + FRAGMENT_BYTES]
                extension = struct.pack("!BxHI", 6, at | (at + len(part) < len(body)), len(segments))
                parts.append(packet[:4] + struct.pack("!HB", 8 + len(part), 44) + packet[7:40] + extension + part)
        for part in parts[:: 1 if len(segments) % 3 else -1] if packet[6] == 6 else ():
            os.write(tunnel, part)


def far_socket(segments):
    """A socket on a host of its own, whose packets pass through `cut`."""
    with open("/proc/thread-self/ns/net") as here:
        assert LIBC.unshare(NEW_NETWORK) == 0
        shell(f"""ip link add eth0 up type veth peer name far netns /proc/{os.getpid()}/fd/{here.fileno()}
            ip address add {PEER}/64 dev eth0 nodad; ip -6 route add default via 2001:db8:2::1""")
        sock = socket.socket(socket.AF_INET6)
        assert LIBC.setns(here.fileno(), 0) == 0
    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tunnel, SET_INTERFACE, struct.pack("16sH22x", b"cut", BARE_TUNNEL))
    shell(f"""ip address add 2001:db8:2::1/64 dev far nodad; ip link set far up; ip link set cut up
        echo 1 >/proc/sys/net/ipv6/conf/all/forwarding; ip -6 route add {SERVICE6} dev cut table 5; ip -6 rule add iif far table 5""")
    background(cut, tunnel, segments)
    return sock


def check(lab):
    segments = []
    sock = far_socket(segments)
    sign(sock, SERVICE6, "secret")
    sock.settimeout(20)
    sock.connect((SERVICE6, 179))
    source, client = Speaker(PEER, connected=sock, hold=30, patience=20), Speaker("198.19.0.1", hold=30)
    keys, victim = many(PREFIXES), owner(lab, PEER)

    def feed():
        for at in range(0, PREFIXES, 500):
            source.send(source.announcement(keys[at : at + 500]))
            time.sleep(0.02)

    background(feed)
    if wait_for(lambda: len(client.table) >= PREFIXES // 10, 20):
        lab.fault("kill", victim)
        wait_for(lambda: len(client.table) == PREFIXES, 30)
    say(len(segments), "segments were cut")
    assert segments
    ended = [f"{it.address}: {it.ended}" for it in (source, client) if it.ended]
    return ended + [f"the client holds {len(client.table)} of {PREFIXES} prefixes"] * (len(client.table) != PREFIXES)


run_lab(check, both_versions(hold=30, rest=FAR), seconds=110)
