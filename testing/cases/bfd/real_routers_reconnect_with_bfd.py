#!/usr/bin/env python3
"""real_routers_reconnect_with_bfd.py SEED [ROUNDS]: two BIRDs and two FRRs with BFD are cleared again and again, from either end, as a node pauses or dies.

One of each kind keeps its BFD session between BGP sessions. Each must come back with BFD up, and lose no session but the one that
was cleared. In the end they fall silent, and BFD must notice. Its number names no bug."""

import random
import signal
import sys
import time

from common import background
from reports import EDGES, Bird, Cluster, Frr, group, needs, network, until
from speakers import say
from wiring import Net, main

SEED, ROUNDS = (int(it) for it in [*sys.argv[1:], *("1", "10")[len(sys.argv) - 1 :]])
BIRD = """protocol bfd {{ multihop {{ interval 100 ms; multiplier 8; }}; {neighbor} }}
protocol bgp up {{ debug {{ states }}; local 198.19.0.{n} as 65000; neighbor 198.18.0.1 as 65000; multihop; bfd on; connect delay time 1;
    connect retry time 1; error wait time 1, 1; ipv4 {{ import all; export none; }}; }}"""
FRR = ["router bgp 65000", "neighbor 198.18.0.1 remote-as 65000", "neighbor 198.18.0.1 timers connect 1", "neighbor 198.18.0.1 bfd profile fast"]
PROFILE = ["bfd", "profile fast", "transmit-interval 100", "detect-multiplier 8", "exit"]


def start_routers(net: Net) -> tuple[list[Bird], list[Frr]]:
    birds = [Bird(net, n, BIRD.format(n=n, neighbor=f"neighbor 198.18.0.1 local 198.19.0.{n} multihop;" * (n == 2))) for n in (1, 2)]
    frrs = [Frr(net, n, "", ("zebra", "bfdd", "bgpd")) for n in (3, 4)]
    frrs[1]("configure", *PROFILE, "peer 198.18.0.1 multihop local-address 198.19.0.4", "profile fast")
    for it in frrs:
        it("configure", *PROFILE, "exit", "ip nht resolve-via-default", *FRR, f"neighbor 198.18.0.1 update-source {it.address}")
    return birds, frrs


def check(net: Net) -> list[str]:
    network(net)
    reflector, draw = Cluster(net, 1, group("edges", "client", "ipv4", EDGES, "bfd.enabled = true")), random.Random(SEED)
    reflector.settle()
    birds, frrs = start_routers(net)

    def sessions() -> list[int]:
        """How many each has had, or zero unless it has one now, with BFD."""
        of_birds = [it.output().count("up: State changed to up") * ("Established" in it("show protocols") and " Up " in it("show bfd sessions")) for it in birds]
        shown = [(it.session(), "Status: up" in it("show bfd peers")) for it in frrs]
        return of_birds + [it.get("connectionsEstablished", 0) * (it.get("bgpState") == "Established" and has_bfd) for it, has_bfd in shown]

    def strike(name: str, delay_s: float, pause_s: float | None) -> None:
        time.sleep(delay_s)
        if pause_s:
            reflector.processes[name].send_signal(signal.SIGSTOP)
            time.sleep(pause_s)
            reflector.processes[name].send_signal(signal.SIGCONT)
        else:
            reflector.kill(name)
            reflector.start(name)

    assert until(lambda: all(sessions()), 30), sessions()
    for turn in range(2, ROUNDS + 2):
        is_ours, fault = draw.random() < 0.3, (draw.choice(reflector.names), draw.uniform(0, 2.5), draw.choice([None, 0.1, 0.4, 1, 3]))
        for it in birds + frrs if is_ours else []:
            reflector.run("peer", "clear", it.address)
        striker = background(strike, *fault)
        for it in [] if is_ours else birds + frrs:
            it("restart up" if it in birds else "clear bgp 198.18.0.1")
        striker.join()
        reflector.settle()
        until(lambda: all(sessions()), 30)
        # A peer waits 5 s for our BFD.
        time.sleep(6)
        say("cleared by", "us" if is_ours else "the routers", fault, counts := sessions())
        if counts != [turn] * 4:
            return [f"the routers have had {counts} sessions, and not {turn}", *reflector.log("BFD|session ended")[-12:]]
    for it in birds + frrs:
        net.sh(None, f"ip link set {it.name}-eth0 nomaster")
    is_noticed = until(lambda: len(reflector.log("session ended.*BFD")) >= 4, 5)
    return ["BFD does not notice dead routers"] * (not is_noticed) + reflector.log("panic")[:3]


needs("bird", "vtysh")
main(check, 60 + 25 * ROUNDS)
