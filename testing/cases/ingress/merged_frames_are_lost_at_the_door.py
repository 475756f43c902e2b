#!/usr/bin/env python3
"""After floodlight/ivs #321 and google/gvisor #14011. A card that merges received segments by itself (LRO) hands over frames longer than the MTU, and the
segment size in their virtio-net header is only the driver's guess. Older mlx5 divides the whole frame, headers included, by the number of segments,
which gives more than the MSS. A door forwards that header as it is, so the pieces are too long for the wire. A TAP device in front of each node's
port plays that card, and the port cuts what it sends, as a real one does. A peer 20 ms away (DELAY_MS), whose owner is not the door, sends
200,000 prefixes. A client must get them, and no port may drop or refuse a frame as too long. Needs `tc` with mirred.

CONTROL=1 gives the same frames their true segment size, as the kernel's GRO does. CARD picks other cards: `sizeless` (merged, with no size at all),
`plain` (nothing merged, finished checksums that nobody has checked, short frames padded) and `priority` (those frames with a VLAN tag of id 0).
OWNER=door picks a peer whose frames need no forwarding."""

from speakers import *

CARD = "gro" if os.environ.get("CONTROL") == "1" else os.environ.get("CARD", "lro")
PREFIXES, LIBC = 200_000, ctypes.CDLL(None, use_errno=True)
DELAY_MS = int(os.environ.get("DELAY_MS", 20))
TUNSETIFF, TUNSETOFFLOAD, TUN, TAP, NO_PI_AND_VNET_HDR = 0x400454CA, 0x400454D0, 1, 2, 0x5000


def device(name, kind):
    file = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(file, TUNSETIFF, struct.pack("16sH22x", name.encode(), kind | NO_PI_AND_VNET_HDR))
    return file


def mac_of(shown):
    return json.loads(shown)[0]["address"]


def fit_cards(lab):
    """From now on, what the peers send to the service address reaches the door through its card."""
    cards, octets = {}, lambda mac: bytes.fromhex(mac.replace(":", ""))
    for node, pid in lab.pids().items():
        mac = mac_of(lab.on(node, "ip", "-j", "link", "show", "peer0").stdout)
        with open("/proc/thread-self/ns/net") as here, open(f"/proc/{pid}/ns/net") as there:
            assert LIBC.setns(there.fileno(), 0) == 0
            cards[mac] = device("card", TAP)
            assert LIBC.setns(here.fileno(), 0) == 0
        done = lab.on(node, "sh", "-ec", f"""ip link set peer0 gso_max_segs 1; ip link set card address {mac} up; tc qdisc add dev card ingress
            tc filter add dev card ingress u32 match u32 0 0 action mirred ingress redirect dev peer0""")
        assert not done.returncode, done.stderr
    wire, router = device("wire", TUN), mac_of(subprocess.check_output(["ip", "-j", "link", "show", "eth0"]))
    fcntl.ioctl(wire, TUNSETOFFLOAD, 3 * (CARD in ("gro", "lro", "sizeless")))
    subprocess.run(f"ip link set wire up && ip route replace {SERVICE} dev wire congctl cubic", shell=True, check=True)

    def carry():
        while True:
            packet = os.read(wire, 1 << 17)
            head, packet = packet[:10], packet[10:]
            door = re.search(rf"{SERVICE} .* (\S+:\S+)", proc("self", "net/arp"))[1]
            flags, kind, headers, size, start, offset = struct.unpack("BBHHHH", head)
            if size and CARD == "lro":
                segments = -((40 - len(packet)) // size)
                size = -(-(14 + len(packet)) // segments)
            elif CARD == "sizeless":
                kind = headers = size = 0
            head = struct.pack("BBHHHH", flags, kind, headers and headers + 14, size, start and start + 14, offset)
            tag = bytes.fromhex("8100c000") * (CARD == "priority")
            os.write(cards[door], head + octets(door) + octets(router) + tag + b"\x08\0" + packet.ljust(46, b"\0"))

    return background(carry)


def check(lab):
    assert settle(lab)
    door = next(it["name"] for it in cluster(lab)["nodes"] if it["doors"])
    peers = [Speaker(f"198.19.0.{i + 1}") for i in range(12)]
    is_wanted = lambda it: (lab.ask("show", "peer", it.address)["owner"] == door) == (os.environ.get("OWNER") == "door")
    source = next(filter(is_wanted, peers))
    client = next(it for it in peers if it is not source)
    for it in set(peers) - {source, client}:
        it.hang_up()
    if DELAY_MS:
        lab.fault("delay", DELAY_MS, "port=router", "way=both")
    counters = lambda node: json.loads(lab.on(node, "ip", "-j", "-s", "link", "show", "peer0").stdout)[0]["stats64"]
    dropped = lambda: sum(counters(node)["tx"]["dropped"] for node in range(3))
    carrier, before = fit_cards(lab), dropped()
    keys = [(V6, b"\x40" + bytes.fromhex("20010db8") + (0x1000000 + i).to_bytes(4, "big")) for i in range(PREFIXES)]
    table, began = b"".join(source.announcement(keys[at : at + 400]) for at in range(0, PREFIXES, 400)), time.monotonic()
    background(source.send, table)
    wait_for(lambda: len(client.table) == PREFIXES or source.ended or client.ended, 40)
    took, refused = time.monotonic() - began, lab.log("cannot send a frame")
    assert carrier.is_alive()
    # The retransmissions, in the kernel's tcp_info.
    resent = 0 if source.ended else struct.unpack("100xI", source.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 104))[0]
    say(f"card {CARD}: {len(client.table)} of {PREFIXES} prefixes ({len(table)} bytes) after {took:.1f} s, with {resent} segments sent again")
    print(*refused[:1], *[it for it in lab.log("WARN") if it not in refused and not re.search("closed the conn|cannot link", it)][:6], sep="\n")
    complaints = [f"{it.address} lost its session: {it.ended}" for it in (source, client) if it.ended]
    complaints += ["the table did not arrive"] * (len(client.table) < PREFIXES)
    lost = dropped() - before
    complaints += [f"the nodes' ports dropped {lost} frames"] * bool(lost)
    return complaints + [f"the nodes logged {len(refused)} times that they cannot send a frame"] * bool(refused)


run_lab(check, config(), seconds=110)
