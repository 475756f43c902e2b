#!/usr/bin/env python3
"""Bug 1854. GoBGP 3.10 cannot read EVPN types 6 to 8, and ignores a whole UPDATE that has one.

A PE announces 20 MACs and one route of each of those types, all with the same attributes, and later withdraws them together.
GoBGP must hold the 20 MACs, and then none. CONTROL=1 leaves out types 6 to 8.
"""

from families import *

GOBGP = """global.config = { as = 65000, router-id = "198.19.0.2", port = -1 }
[[neighbors]]
config = { neighbor-address = "198.18.0.1", peer-as = 65000 }
transport.config.local-address = "198.19.0.2"
timers.config.connect-retry = 1
afi-safis = [{ config.afi-safi-name = "l2vpn-evpn" }]
"""
MACS = [typed(2, rd(1) + bytes(14) + bytes([48, 2, 0, 0, 0, 0, n, 0, 0, 0, 100])) for n in range(20)]
GROUP = bytes(5) + b"\x20" + packed("232.1.1.1") + b"\x20" + packed("198.19.0.1")
SEGMENT = rd(1) + bytes(range(10))
MULTICAST = [typed(6, rd(1) + GROUP + b"\x02"), typed(7, SEGMENT + GROUP + b"\x02"), typed(8, SEGMENT + GROUP + bytes(5) + b"\x02")]
ROUTES = MACS[:10] + MULTICAST * (not CONTROL) + MACS[10:]


def gobgp(*words):
    time.sleep(0.2)
    return subprocess.run(["timeout", "5", "gobgp", *words], capture_output=True, text=True).stdout


def macs():
    return gobgp("global", "rib", "-a", "evpn").count("type:macadv")


def check(lab):
    assert settle(lab)
    file = Path(lab.files, "gobgp.toml")
    file.write_text(GOBGP)
    words = ["timeout", "60", "gobgpd", "-f", file, "--pprof-disable", "--api-hosts", "127.0.0.1:50051"]
    daemon, found = subprocess.Popen(words, stdout=subprocess.DEVNULL), []
    try:
        pe, client = Router("198.19.0.1", [EVPN]), Router("198.19.0.3", [EVPN])
        assert wait_for(lambda: "Establ" in gobgp("neighbor"), 30)
        pe.announce(EVPN, b"".join(ROUTES), targets(1))
        assert wait_for(lambda: len(client.rib) == len(ROUTES), 10)
        if not wait_for(lambda: macs() == len(MACS), 5):
            found.append(f"GoBGP holds {macs()} of {len(MACS)} MACs")
        pe.withdraw(EVPN, b"".join(ROUTES))
        assert wait_for(lambda: not client.rib, 10)
        if not wait_for(lambda: not macs(), 5):
            found.append(f"GoBGP keeps {macs()} withdrawn MACs")
        return found + lab.log("session ended")
    finally:
        daemon.terminate()


if not shutil.which("gobgpd"):
    sys.exit(2)
run_lab(check, config(offer(EVPN)), seconds=80)
