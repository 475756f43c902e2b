#!/usr/bin/env python3
"""A GoBGP 3.10 client has ADD-PATH on for its neighbour, and the group has `add_path.send`. It crashes when a PE changes its VPLS label block.
With the argument `sr-policy` or `bgp-ls` its session stays up, and it silently takes no route of that family. The manual warns of neither.

Promises: F2, B3.
Cause: GoBGP offers to receive path ids in these three families, and cannot read them. Stratus sends nothing wrong, as in bug 1071.
CONTROL=1 sets `add_path.families = ["ipv4"]`. REMEDY=software names the group's software."""

from families import *

CLIENT = "198.19.0.4"
PATH = attribute(0xC0, 16, b"\1\2" + packed(CLIENT) + b"\0\0") + attribute(0xC0, 23, tlv(15, b"\x0c\6\0\0\0\0\0\1"))
FAMILY, NAME, ROUTE, MORE = {
    "vpls": (VPLS, "l2vpn-vpls", b"\0\x11" + rd(1) + struct.pack("!HHH", 1, 1, 8) + stack(100), targets(1)),
    "sr-policy": (SR4, "ipv4-srpolicy", b"\x60" + struct.pack("!II", 1, 100) + packed("192.0.2.1"), PATH),
    "bgp-ls": (LS, "ls", tlv(1, b"\2" + bytes(8) + tlv(256, igp_node(1))), b""),
}[sys.argv[1] if sys.argv[1:] else "vpls"]
GOBGP = f"""global.config = {{ as = 65000, router-id = "{CLIENT}", port = -1 }}
[[neighbors]]
config = {{ neighbor-address = "{SERVICE}", peer-as = 65000 }}
transport.config.local-address = "{CLIENT}"
timers.config.connect-retry = 1
add-paths.config.receive = true
afi-safis = [{{ config.afi-safi-name = "{NAME}" }}, {{ config.afi-safi-name = "ipv4-unicast" }}]
"""


def shown():
    time.sleep(0.2)
    return subprocess.run(["gobgp", "-j", "neighbor", SERVICE], capture_output=True, text=True).stdout


def check(lab):
    with open(f"{lab.files}/gobgpd.toml", "w") as file:
        file.write(GOBGP)
    command = ["gobgpd", "-f", file.name, "--pprof-disable", "--api-hosts", "127.0.0.1:50051"]
    gobgp = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    try:
        assert wait_for(lambda: '"session_state":6' in shown(), 40)
        source, witness = Router("198.19.0.1", [FAMILY]), Router("198.19.0.2", [FAMILY])
        source.announce(FAMILY, ROUTE, MORE)
        assert wait_for(lambda: witness.rib, 15)
        is_over = wait_for(lambda: gobgp.poll() is not None or '"accepted":1' in shown(), 30)
        if FAMILY == VPLS:
            source.announce(VPLS, ROUTE[:-5] + struct.pack("!H", 9) + stack(101), MORE)
            wait_for(lambda: gobgp.poll() is not None, 5)
        if gobgp.poll() is not None:
            return [f"GoBGP died: {gobgp.stderr.readline().strip()}"]
        return [] if is_over else [f"GoBGP holds no route of {NAME} after 30 s"]
    finally:
        gobgp.kill()


if not shutil.which("gobgpd"):
    sys.exit(2)
SOFTWARE = 'software = "gobgp-3.10"\n' * (os.environ.get("REMEDY") == "software")
run(check, config(offer(V4, FAMILY) + SOFTWARE + "add_path.send = 2\n" + 'add_path.families = ["ipv4"]\n' * CONTROL), seconds=120)
