#!/usr/bin/env python3
"""Bug 1853. BIRD 2.0.12 and FRR 8.4 (HOW=frr) leave the IPv6 next hop of an IPv4 route (RFC 8950) out of their table dumps.
`compare --mrt` must compare the attributes that the dump has, and name the next hop as not compared.

CONTROL=1 gives the route an IPv4 next hop."""

from migration import *

IS_FRR = os.environ.get("HOW") == "frr"
TEXT = frr(head=" neighbor CLIENTS capability extended-nexthop") if IS_FRR else bird("", "ipv4 { import all; export all; extended next hop on; };")
HOP = ipaddress.ip_address("2001:db8:2::9").packed
REST = attribute(0x40, 1, b"\0") + attribute(0x40, 2, struct.pack("!BBI", 2, 1, 64500)) + attribute(0x40, 5, struct.pack("!I", 200))
UPDATE = update(attribute(0x80, 14, struct.pack("!HBB", *V4, 16) + HOP + b"\0" + nlri("16.0.0.0/24")) + REST)
if CONTROL:
    UPDATE = update(REST + attribute(0x40, 3, socket.inet_aton("192.0.2.9")), nlri("16.0.0.0/24"))


def check(lab):
    with old_reflector(lab, TEXT) as folder:
        for connect in (to_old, to_new):
            source, client = (connect(it, more=bytes([5, 6, 0, 1, 0, 1, 0, 2])) for it in (A, B))
            source.send(UPDATE)
            assert wait_for(lambda client=client: client.table, 15)
        if IS_FRR:
            file = f"{folder}/table.mrt"
            subprocess.run(["vtysh", "--vty_socket", folder, "-d", "bgpd", "-c", "configure", "-c", f"dump bgp routes-mrt {file}"], capture_output=True)
            time.sleep(2)
        else:
            file = bird_dump(folder)
        report = compare(lab, "--mrt", file)
        assert "The two agree on" in report.stdout, report
        invented = [it.strip() for it in report.stdout.splitlines() if "both have the path" in it]
        return invented + ["the next hop is not named"] * (("next hops that the dump lacks" in report.stdout) == CONTROL)


if not os.path.exists(BGPD if IS_FRR else BIRD):
    sys.exit(2)
run_imported(TEXT, check)
