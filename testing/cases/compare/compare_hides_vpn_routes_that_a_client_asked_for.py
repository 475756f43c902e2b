#!/usr/bin/env python3
"""A client with RT-constrain asks GoBGP and Stratus for two route targets. Stratus's export policy rejects one of them by mistake.
`compare --with --to` says that the two agree and exits with 0. Its advice, to compare without `--to`, leaves export policy out, so that
agrees too. At the cut-over the client loses those routes.

Promises: I5, I1.
Cause: since the fix of bug 1493, `compare` (migrate/src/compare/mod.rs) skips every VPN route that only the other sends, if the client
has any membership. It does not ask whether a membership covers the route.
CONTROL=1: the client has no RT-constrain."""

from families import RTC, Router, labelled, membership, offer, rd, stack, targets
from migration import *

NEIGHBOR = """[[neighbors]]
config = {{ neighbor-address = "{}", peer-as = 65000 }}
transport.config.passive-mode = true
route-reflector.config = {{ route-reflector-client = true, route-reflector-cluster-id = "198.18.0.1" }}
afi-safis = [{{ config.afi-safi-name = "l3vpn-ipv4-unicast" }}, {{ config.afi-safi-name = "rtc" }}]
"""
POLICY = '[policy.slip]\ndefault = "accept"\nterm = [{ match.prefix = ["10.0.2.0/24"], then.action = "reject" }]\n'


def story(lab):
    to_gobgp = lambda it, families: Router(it, families, connected=socket.create_connection((OLD, 179), 5, (it, 0)))
    routers = (A, [VPN]), (B, [VPN] + [RTC] * (not CONTROL))
    old, new = ([retried(lambda it=it, connect=connect: connect(*it)) for it in routers] for connect in (to_gobgp, Router))
    for source, client in (old, new):
        for n in (1, 2):
            source.announce(VPN, labelled(f"10.0.{n}.0/24", stack(100), rd(n)), targets(n))
        if not CONTROL:
            client.announce(RTC, membership(1) + membership(2))
            client.end_of_rib(RTC)
        assert wait_for(lambda client=client: client.held(VPN), 15)
    quiet(old + new)
    assert [len(it[1].held(VPN)) for it in (old, new)] == [2, 1]
    runs = [compare(lab, "--with", OLD, "--source", source, "--patience", "3s", *more) for source, more in ((WATCHER, ["--to", B]), (C, []))]
    assert all("The two agree on" in it.stdout for it in runs), runs
    return [f"the client has 2 routes from GoBGP and 1 from Stratus, and `compare` passes: {[it.stdout for it in runs]}"] * (not any(it.returncode for it in runs))


def check(lab):
    with open(f"{lab.files}/gobgpd.toml", "w") as file:
        file.write(f'global.config = {{ as = 65000, router-id = "{OLD}", local-address-list = ["{OLD}"] }}\n')
        file.writelines(NEIGHBOR.format(it) for it in (A, B, C, WATCHER))
    gobgp = subprocess.Popen(["gobgpd", "-f", file.name, "--api-hosts", f"unix://{lab.files}/gobgpd.sock", "--pprof-disable"], stdout=subprocess.DEVNULL)
    try:
        return story(lab)
    finally:
        gobgp.kill()


if not shutil.which("gobgpd"):
    sys.exit(2)
run(check, config(offer(VPN, RTC) + '\nexport = "slip"', rest=POLICY), seconds=90)
