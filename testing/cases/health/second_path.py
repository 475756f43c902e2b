#!/usr/bin/env python3
"""Five nodes get a `second_address` on the peers' segment, by a change and a rolling restart. Under churn their own switch then
fails, a node is killed and restarted without it, the switch returns, and the second path fails. P1 to P4 must hold
with a hold time of 3 s, no node may be taken out for a path's failure, and the metric must count the failed paths.

HOW=carrier takes the first addresses off the machines too. CONTROL=1 gives the nodes no second address."""

import os
import re
import time

import speakers
import wiring
from common import wait_for

NAMES = [f"n{n}" for n in range(5)]


def check(net):
    text = wiring.segment(net, len(NAMES), 'gateways = ["198.18.0.254", "2001:db8::fe"]')
    net.boot(text, NAMES)
    load = speakers.Load(["198.19.0.1", "198.19.0.2"], [f"198.19.1.{n}" for n in range(1, 16)], [speakers.V4], rate=300, hold=3)
    complaints = []

    def restart(name, end):
        end(net.nodes[name])
        net.nodes[name].wait()
        net.start(name)
        assert wait_for(lambda: net.stratus(name, "wait", "--redundant")[0] == 0, 30) and net.settle()

    def first_path(works):
        for n, name in enumerate(NAMES):
            if os.environ.get("HOW") == "carrier":
                net.sh(name, f"ip address {'add' if works else 'del'} 10.1.0.{10 + n}/24 dev eth0")
        net.sh(None, f"ip link set inner {'up' if works else 'down'}")

    def deafen(names, network):
        rule = "add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c ip daddr"
        for name in names:
            net.sh(name, f"nft '{rule} {network} drop'")

    def fail_one_way():
        deafen(["n1"], "10.1.0.0/24")
        time.sleep(3)
        net.sh("n1", "nft delete table ip t")

    def uses_only(network):
        sockets = "".join(net.sh(it, "ss -Htn state established dport = :7179") for it in NAMES).splitlines()
        return sockets and all(network in it for it in sockets)

    def step(what, action, network, failed):
        taken_out = len(net.log("out of service"))
        load.start()
        time.sleep(0.3)
        action()
        time.sleep(4)
        found = [f"connections do not use {network}*"] * (not wait_for(lambda: time.sleep(0.5) or uses_only(network), 20))
        found += load.verdict() + net.log("out of service")[taken_out:]
        shown = re.search(r"^stratus_link_paths_failed (\d+)", net.sh("n0", "curl -s 127.0.0.1:7180/metrics"), re.MULTILINE)[1]
        found += [f"{shown} paths count as failed"] * (int(shown) != failed)
        speakers.say(f"{what}: the longest pause was {load.longest_pause:.2f} s")
        complaints.extend(f"{what}: {it}" for it in found)

    if not os.environ.get("CONTROL"):
        for n, name in enumerate(NAMES):
            net.sh(name, f"ip address add 198.18.0.{10 + n}/24 dev eth1")
            text = text.replace(f'name = "{name}"\n', f'name = "{name}"\nsecond_address = "198.18.0.{10 + n}:7179"\n')
        assert net.apply(text)[0] == 0
        for name in NAMES:
            restart(name, lambda it: it.terminate())
    step("the first path fails", lambda: first_path(False), "198.18.0.", 4)
    if not complaints:
        restart("n1", lambda it: it.kill())
        step("it returns", lambda: first_path(True), "10.1.0.", 0)
        if os.environ.get("HOW") != "carrier":
            step("it fails one way, and returns", fail_one_way, "10.1.0.", 0)
        step("the second fails", lambda: deafen(NAMES, "198.18.0.0/24"), "10.1.0.", 4)
    return complaints


wiring.main(check, seconds=180)
