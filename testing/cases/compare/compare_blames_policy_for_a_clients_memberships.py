#!/usr/bin/env python3
"""A client with RT-constrain asks GoBGP and Stratus for one route target, and both send it the same. `compare --with --to`, as the manual
has it, reports every other VPN route as one that Stratus "does not send", blames the export policies, and fails. It can never agree.

Promise: I5.
Cause: `compare` peers without RT-constrain and is sent all routes, but holds them against what Stratus sends through the client's filter.
CONTROL=1: the client asks for both targets."""

from families import RTC, Router, labelled, membership, offer, rd, stack, targets
from migration import *

NEIGHBOR = """[[neighbors]]
config = {{ neighbor-address = "{}", peer-as = 65000 }}
transport.config.passive-mode = true
route-reflector.config = {{ route-reflector-client = true, route-reflector-cluster-id = "198.18.0.1" }}
afi-safis = [{{ config.afi-safi-name = "l3vpn-ipv4-unicast" }}, {{ config.afi-safi-name = "rtc" }}]
"""


def story(lab):
    to_gobgp = lambda it, families: Router(it, families, connected=socket.create_connection((OLD, 179), 5, (it, 0)))
    old, new = ([retried(lambda it=it, connect=connect: connect(*it)) for it in ((A, [VPN]), (B, [VPN, RTC]))] for connect in (to_gobgp, Router))
    for source, client in (old, new):
        for n in (1, 2):
            source.announce(VPN, labelled("10.0.0.0/24", stack(100), rd(n)), targets(n))
        client.announce(RTC, membership(1) + membership(2) * CONTROL)
        client.end_of_rib(RTC)
        assert wait_for(lambda client=client: client.held(VPN), 15)
    quiet(old + new)
    assert old[1].held(VPN) == new[1].held(VPN)
    done = compare(lab, "--with", OLD, "--source", WATCHER, "--to", B, "--patience", "3s")
    assert "The two agree on" in done.stdout, done.stderr
    return [f"both send the client the same, and `compare` says: {done.stdout}"] * bool(done.returncode)


def check(lab):
    with open(f"{lab.files}/gobgpd.toml", "w") as file:
        file.write(f'global.config = {{ as = 65000, router-id = "{OLD}", local-address-list = ["{OLD}"] }}\n')
        file.writelines(NEIGHBOR.format(it) for it in (A, B, WATCHER))
    gobgp = subprocess.Popen(["gobgpd", "-f", file.name, "--api-hosts", f"unix://{lab.files}/gobgpd.sock", "--pprof-disable"], stdout=subprocess.DEVNULL)
    try:
        return story(lab)
    finally:
        gobgp.kill()


if not shutil.which("gobgpd"):
    sys.exit(2)
run(check, config(offer(VPN, RTC)), seconds=90)
