#!/usr/bin/env python3
"""A hand-written `frr.conf` has one IPv6 neighbor in two spellings, `2001:DB8:1:1::1` and `2001:db8:1:1::1`. To FRR they are one.
`import` exits with 0, and imports the peer without its inbound route map, so Stratus takes what FRR rejects. It lists that line,
but as a peer that "is left out, as it has no `remote-as`", and does not bar the file. A password or a limit is lost likewise.

Promises: I2, and "the file is refused" for a statement that may filter routes.
Cause: `read` and `neighbors` (migrate/src/import/frr/mod.rs) group statements by the neighbor's text, and not by its address.
CONTROL=1: both are in lower case."""

from migration import *

PEER = "2001:db8:1:1::1"
TEXT = frr(rest="route-map NOTHING deny 10", head=f"""\
 neighbor {PEER} remote-as 64001
 address-family ipv6 unicast
  neighbor {PEER} activate
  neighbor {PEER if CONTROL else PEER.upper()} route-map NOTHING in
  neighbor CLIENTS activate
  neighbor CLIENTS route-reflector-client
 exit-address-family
""")


def check(lab):
    with old_reflector(lab, TEXT) as folder:
        shown = subprocess.getoutput(f"vtysh --vty_socket {folder} -d bgpd -c 'show running-config'")
        assert f"neighbor {PEER} route-map NOTHING in" in shown, shown
    source, client = to_new(PEER, (V6,), asn=64001), to_new(B, (V6,))
    source.send(announcement(source, "2a00::/32"))
    return [f"FRR rejects all routes of {PEER}, and Stratus reflects them. `import` exits with 0, and says {notes}"] * wait_for(lambda: client.table, 4)


new, notes = imported(TEXT)
if not new:
    sys.exit(0)
run(check, new, seconds=60)
