#!/usr/bin/env python3
"""A quarter of the datagrams from one node to another are dropped, three in a row of every twelve. `show cluster` and `stratus_link_loss_ratio`
must give "the share of its last 128 heartbeats that did not reach the node that answers": about 25%.
CONTROL=1 drops as many, one in every four."""

from operating import *


def check(lab):
    assert settle(lab)
    leader = number(cluster(lab)["leader"])
    other = (leader + 1) % 3
    source = re.findall(r'(?m)^address = "(.*):\d+"$', "".join(open(f"{lab.files}/stratus.toml").read().split("[[node]]")[1 + other : 2 + other]))[0]
    which = "mod 4 < 1" if CONTROL else "mod 12 < 3"
    rules = f"add table ip t; add chain ip t c {{ type filter hook input priority 0; }}; add rule ip t c ip saddr {source} meta l4proto udp counter numgen inc {which} counter drop"
    assert not lab.on(leader, "nft", rules).returncode
    time.sleep(12)
    shown = []
    for _ in range(8):
        shown += [it["link"]["loss_percent"] for it in cluster(lab, leader)["nodes"] if number(it["name"]) == other]
        time.sleep(0.5)
    came, dropped = map(int, re.findall(r"packets (\d+)", lab.on(leader, "nft", "list table ip t").stdout))
    say(f"{dropped} of {came} datagrams were dropped; LOSS was", [round(it) for it in shown])
    print(cli(lab, "show", "cluster", node=leader).stdout)
    return [f"{100 * dropped / came:.0f}% are lost, and LOSS says at most {max(shown):.0f}%"] * (max(shown) < 18)


run_lab(check, config(), seconds=90)
