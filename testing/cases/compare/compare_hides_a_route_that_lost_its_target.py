#!/usr/bin/env python3
"""A client with RT-constrain asks GoBGP and Stratus for two route targets. Stratus's import policy gives one route another target by mistake.
`compare --with --to` says that the two agree, that the client has not asked for the rest, and exits with 0. At the cut-over the client loses that route.

Promises: I5, I1. It is what is left of bug 1521.
Cause: `compare` (stratus/src/cli/migrate.rs) skips a difference if `explain` says `not-asked-for`. That goes by the targets of Stratus's
route, and not by those with which the other reflector sends it.
CONTROL=1: the policy rejects the route, which is reported."""

from families import RTC, Router, labelled, membership, offer, rd, stack, targets
from migration import *

NEIGHBOR = """[[neighbors]]
config = {{ neighbor-address = "{}", peer-as = 65000 }}
transport.config.passive-mode = true
route-reflector.config = {{ route-reflector-client = true, route-reflector-cluster-id = "198.18.0.1" }}
afi-safis = [{{ config.afi-safi-name = "l3vpn-ipv4-unicast" }}, {{ config.afi-safi-name = "rtc" }}]
"""
SLIP = 'action = "reject"' if CONTROL else 'remove_community = ["rt:*:*"], add_community = ["rt:65000:20"]'
POLICY = f'[policy.slip]\ndefault = "accept"\nterm = [{{ match.prefix = ["10.0.2.0/24"], then = {{ {SLIP} }} }}]\n'


def story(lab):
    to_gobgp = lambda it, families: Router(it, families, connected=socket.create_connection((OLD, 179), 5, (it, 0)))
    old, new = ([retried(lambda it=it, connect=connect: connect(*it)) for it in ((A, [VPN]), (B, [VPN, RTC]))] for connect in (to_gobgp, Router))
    for source, client in (old, new):
        for n in (1, 2):
            source.announce(VPN, labelled(f"10.0.{n}.0/24", stack(100), rd(n)), targets(n))
        client.announce(RTC, membership(1) + membership(2))
        client.end_of_rib(RTC)
        assert wait_for(lambda client=client: client.held(VPN), 15)
    quiet(old + new)
    assert [len(it[1].held(VPN)) for it in (old, new)] == [2, 1]
    done = compare(lab, "--with", OLD, "--source", WATCHER, "--patience", "3s", "--to", B)
    assert "The two agree on" in done.stdout, done
    return [f"the client has 2 routes from GoBGP and 1 from Stratus, and `compare` passes: {done.stdout!r}"] * (not done.returncode)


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
run(check, config(offer(VPN, RTC) + '\nimport = "slip"', rest=POLICY), seconds=90)
