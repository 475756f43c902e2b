#!/usr/bin/env python3
"""Bug 1850. An FRR reflector has EVPN with an eBGP peer, such as a leaf in its own AS or another site's gateway. `import` lists no line.
FRR passes on the PMSI Tunnel and the VXLAN Encapsulation community of that peer's type 3 route. Without them the route names
no flood endpoint (RFC 7432 section 11.2), and reads as MPLS (RFC 8365 section 5.1.3).
HOW=srv6 sends a VPNv6 route instead, which needs its Prefix-SID for its service SID (RFC 9252).

A family's own attributes must pass by default. CONTROL=1 lets a client send the route."""

from migration import *

IS_SRV6 = os.environ.get("HOW") == "srv6"
TEXT = frr().replace("exit\n", "") + f""" address-family {"ipv6 vpn" if IS_SRV6 else "l2vpn evpn"}
  neighbor CLIENTS activate
  neighbor CLIENTS route-reflector-client
  neighbor {X} activate
 exit-address-family
exit
"""
TARGET, RD, VTEP = struct.pack("!HHI", 2, 65000, 7), struct.pack("!HHI", 0, 65000, 7), socket.inet_aton("192.0.2.9")
if IS_SRV6:
    tlv = lambda kind, value: struct.pack("!BH", kind, len(value)) + value
    SID = ipaddress.ip_address("2001:db8:5:1::").packed
    FAMILY, HOP, ROUTE = (2, 128), bytes(8) + SID, bytes([88 + 48, 0, 0, 0x31]) + RD + nlri("2001:db8:a::/48")[1:]
    service = tlv(5, b"\0" + tlv(1, b"\0" + SID + struct.pack("!BHB", 0, 0x12, 0) + tlv(1, bytes([32, 16, 16, 0, 0, 0]))))
    MORE, DUE = attribute(0xC0, 16, TARGET) + attribute(0xC0, 40, service), {"service SID": (40, SID)}
else:
    FAMILY, HOP, ROUTE = (25, 70), VTEP, bytes([3, 17]) + RD + bytes(4) + b"\x20" + VTEP
    VXLAN, TUNNEL = bytes.fromhex("030c000000000008"), bytes([0, 6]) + (7007).to_bytes(3, "big")
    MORE = attribute(0xC0, 16, TARGET + VXLAN) + attribute(0xC0, 22, TUNNEL + VTEP)
    DUE = {"PMSI Tunnel": (22, TUNNEL), "Encapsulation community": (16, VXLAN)}


class Edge(Speaker):
    held = None

    def _change(self, family, field, found):
        if family == FAMILY:
            self.held = found


def check(lab):
    with old_reflector(lab, TEXT):
        lacks = []
        for reflector in (OLD, SERVICE):
            connect = lambda it, reflector=reflector: retried(lambda: Edge(it, (FAMILY,), connected=socket.create_connection((reflector, 179), 5, (it, 0))))
            source, client = connect(A if CONTROL else X), connect(B)
            path = attribute(0x40, 2, b"" if CONTROL else struct.pack("!BBI", 2, 1, source.asn)) + attribute(0x40, 5, struct.pack("!I", 100)) * CONTROL
            source.send(update(attribute(0x80, 14, struct.pack("!HBB", *FAMILY, len(HOP)) + HOP + b"\0" + ROUTE) + attribute(0x40, 1, b"\0") + path + MORE))
            assert wait_for(lambda client=client: client.held, 15), f"{reflector} sends no route"
            lacks.append([name for name, (code, value) in DUE.items() if value not in client.held.get(code, b"")])
        assert not lacks[0], f"FRR strips {lacks[0]}"
        return [f"`import` lists no line, but the client gets the {it} from FRR, and not from Stratus" for it in lacks[1]]


if not os.path.exists(BGPD):
    sys.exit(2)
run_imported(TEXT, check)
