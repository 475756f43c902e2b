"""Valid routes, and the real routers that fail on some of them."""

from typing import NamedTuple

from families import *

FOUR, SIX = (ipaddress.ip_address(it).packed for it in ("192.0.2.9", "2001:db8:2::9"))
FRR, GOBGP, EXABGP = "frr-8.4", "gobgp-3.10", "exabgp-4.2"
FAMILIES = (V4, VPN, EVPN, FLOW4, FLOW6)
PE = "198.19.0.4"
USUAL = attribute(0x40, 1, b"\0") + attribute(0x40, 2, b"") + attribute(0x40, 5, struct.pack("!I", 100))
FRR_FILE = f"""router bgp 65000
 bgp router-id {PE}
 neighbor {SERVICE} remote-as internal
 neighbor {SERVICE} update-source {PE}
 neighbor {SERVICE} timers connect 1
""" + "".join(f" address-family {it}\n  neighbor {SERVICE} activate\n" for it in ("l2vpn evpn", "ipv4 vpn", "ipv4 flowspec", "ipv6 flowspec"))
GOBGP_FILE = f"""global.config = {{ as = 65000, router-id = "{PE}", port = -1 }}
[[neighbors]]
config = {{ neighbor-address = "{SERVICE}", peer-as = 65000 }}
transport.config.local-address = "{PE}"
timers.config.connect-retry = 1
""" + "".join(
    f'[[neighbors.afi-safis]]\nconfig.afi-safi-name = "{it}"\n'
    for it in ("ipv4-unicast", "l3vpn-ipv4-unicast", "l2vpn-evpn", "ipv4-flowspec", "ipv6-flowspec")
)
EXABGP_FILE = f"""process sink {{ run /bin/sh FOLDER/sink.sh; encoder json; }}
neighbor {SERVICE} {{
  router-id {PE}; local-address {PE}; local-as 65000; peer-as 65000;
  family {{ ipv4 unicast; ipv4 mpls-vpn; l2vpn evpn; ipv4 flow; ipv6 flow; }}
  api {{ processes [ sink ]; receive {{ parsed; update; }} }}
}}
"""
# Each one's file and its command.
DAEMONS = {
    FRR: (FRR_FILE, "/usr/lib/frr/bgpd --no_zebra --skip_runas --vty_port=0 -p 0 -f FOLDER/conf -i FOLDER/pid --vty_socket FOLDER"),
    GOBGP: (GOBGP_FILE, "gobgpd -t toml -f FOLDER/conf --pprof-disable --api-hosts 127.0.0.1:50051"),
    EXABGP: (EXABGP_FILE, "env exabgp_daemon_drop=false exabgp_daemon_user=root exabgp_api_cli=false exabgp_api_ack=false exabgp FOLDER/conf"),
}


class Sample(NamedTuple):
    """One route, and the software that fails on it."""

    name: str
    family: tuple[int, int]
    nlri: bytes
    attributes: bytes
    harms: tuple[str, ...] = ()
    hop: bytes = FOUR

    def announcement(self, med: int = 0) -> bytes:
        """The UPDATE of an iBGP peer."""
        attributes = USUAL + attribute(0x80, 4, struct.pack("!I", med)) + self.attributes
        hop = {VPN: bytes(8) + self.hop, FLOW4: b"", FLOW6: b""}.get(self.family, self.hop)
        if self.family == V4:
            return update(attributes + attribute(0x40, 3, hop), self.nlri)
        reach = struct.pack("!HBB", *self.family, len(hop)) + hop + b"\0" + self.nlri
        return update(attribute(0x80, 14, reach) + attributes)

    def withdrawal(self) -> bytes:
        """Its opposite."""
        if self.family == V4:
            return update(withdrawn=self.nlri)
        return update(attribute(0x80, 15, struct.pack("!HB", *self.family) + self.nlri))


def samples() -> list[Sample]:
    """Each has a key of its own."""
    found: list[Sample] = []
    member = targets(7)

    def evpn(name: str, kind: int, rest: bytes, more: bytes = b"", *harms: str, hop: bytes = FOUR) -> None:
        body = rd(len(found) + 1) + rest
        found.append(Sample(name, EVPN, bytes([kind, len(body)]) + body, member + more, harms, hop))

    def vpn(name: str, more: bytes, *harms: str) -> None:
        found.append(Sample(name, VPN, b"\x70\0\1\1" + rd(len(found) + 1) + b"\x0a\1\1", more, harms))

    def unicast(name: str, more: bytes, *harms: str) -> None:
        found.append(Sample(name, V4, bytes([24, 10, 9, len(found)]), more, harms))

    def rule(name: str, family: tuple[int, int], parts: bytes, *harms: str) -> None:
        found.append(Sample(name, family, bytes([len(parts)]) + parts, attribute(0xC0, 16, b"\x80\6" + bytes(6)), harms))

    def pmsi(kind: int, identifier: bytes) -> bytes:
        return attribute(0xC0, 22, bytes([0, kind, 0, 27, 95]) + identifier)

    def part(kind: int, value: bytes) -> bytes:
        return struct.pack("!BH", kind, len(value)) + value

    def service(*parts: bytes, kind: int = 5) -> bytes:
        return attribute(0xC0, 40, part(kind, b"\0" + b"".join(parts)))

    def sid(*details: bytes) -> bytes:
        return part(1, b"\0" + SIX + b"\0\0\x13\0" + b"".join(details))

    def ports(count: int) -> bytes:
        return b"\5" + b"".join(struct.pack("!BH", 0x11 | 0x80 * (it == count - 1), 1000 + 2 * it) for it in range(count))

    tag, esi, four, six = bytes(4), bytes.fromhex("0302005e005301000007"), b"\x20" + FOUR, b"\x80" + SIX
    host = bytes(14) + b"\x30\2\0\x5e\0\x53\1\0\0\x1b\x5f"
    evpn("ingress replication", 3, tag + four, pmsi(6, FOUR))
    evpn("a PIM tree", 3, tag + four, pmsi(3, FOUR + bytes([232, 1, 1, 1])))
    evpn("assisted replication", 3, tag + four, pmsi(10, FOUR), FRR)
    evpn("a BIER tunnel", 3, tag + four, pmsi(11, b"\0\0\1" + FOUR), FRR)
    evpn("replication to an IPv6 address", 3, tag + four, pmsi(6, SIX), FRR, EXABGP)
    evpn("a multicast route of an IPv6 originator", 3, tag + six, pmsi(6, FOUR), FRR)
    evpn("a segment", 4, esi + four)
    evpn("a segment of an IPv6 originator", 4, esi + six, b"", FRR)
    evpn("a MAC address", 2, host)
    evpn("a MAC address behind an IPv6 next hop", 2, host, b"", EXABGP, hop=SIX)
    evpn("a selective multicast route of an IPv6 originator", 6, tag + b"\0\x20\xe8\1\1\1" + six + b"\2")
    structure, unknown = part(1, bytes.fromhex("281810000000")), part(7, bytes(3))
    vpn("an SRv6 service", member + service(sid(structure)), EXABGP)
    vpn("an SRv6 service without a structure", member + service(sid()), EXABGP)
    vpn("an SRv6 service with two SIDs", member + service(sid(structure), sid(structure)), FRR, EXABGP)
    vpn("an SRv6 service with an unknown sub-TLV", member + service(sid(), unknown), FRR, GOBGP, EXABGP)
    vpn("an SRv6 service that begins with one", member + service(unknown, sid(structure)), FRR, GOBGP, EXABGP)
    vpn("an SRv6 service with an unknown sub-sub-TLV", member + service(sid(structure, unknown)), FRR, EXABGP)
    vpn("an SRv6 service whose SID has only that", member + service(sid(unknown)), FRR, EXABGP)
    evpn("an SRv6 service of layer 2", 2, host, service(sid(structure), kind=6), EXABGP)
    evpn("one with an unknown sub-TLV", 2, host, service(sid(), unknown, kind=6), GOBGP, EXABGP)
    unicast("an unknown sub-TLV in unicast", service(sid(), unknown), FRR, GOBGP, EXABGP)
    unicast("a label index", attribute(0xC0, 40, part(1, bytes(6) + b"\7")))
    unicast("a label index with an SRGB", attribute(0xC0, 40, part(1, bytes(6) + b"\7") + part(3, bytes.fromhex("0000 003e80 001f40"))))
    unicast("an unknown TLV of a Prefix-SID", attribute(0xC0, 40, part(99, bytes(5))), EXABGP)
    for kind in (0x80, 0x81, 0x82):
        unicast(f"the community {kind:x}0b", attribute(0xC0, 16, bytes([kind, 11]) + bytes(6)), GOBGP)
    rule("a rule with five ports", FLOW4, bytes([1, 24, 192, 0, 2]) + ports(5))
    rule("a rule with eight ports", FLOW4, bytes([1, 24, 192, 0, 2]) + ports(8), FRR)
    rule("a rule with an offset", FLOW6, bytes.fromhex("01200020010db8 026840 20010db801"), FRR)
    return found


class RealRouter:
    """A daemon at PE, with all of FAMILIES."""

    def __init__(self, lab: Lab, software: str) -> None:
        self.lab, folder = lab, Path(lab.files, "pe")
        text, command = (it.replace("FOLDER", str(folder)) for it in DAEMONS[software])
        folder.mkdir()
        (folder / "conf").write_text(text)
        (folder / "sink.sh").write_text("exec 3>&1; exec cat >/dev/null")
        self.words, self.process = command.split(), None

    def session(self) -> dict:
        """Its session as the cluster shows it, if that is established."""
        for node in range(self.lab.nodes):
            done = self.lab.on(node, STRATUS, "--json", "show", "peer", PE)
            if done.returncode == 0:
                peer = json.loads(done.stdout)
                return peer["session"] if peer["state"] == "established" else {}
        return {}

    def revive(self) -> None:
        """Starts it anew unless it has a session, as it may have crashed, or wait long before it connects again."""
        if not self.session():
            self.stop()
            self.process = subprocess.Popen(self.words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            assert wait_for(lambda: time.sleep(0.2) or self.session(), 40), "the router gets no session"

    def stop(self) -> None:
        """Kills it."""
        if self.process:
            self.process.kill()
            self.process.wait()


if not all(map(shutil.which, ["/usr/lib/frr/bgpd", "gobgpd", "exabgp"])):
    sys.exit(2)
