#!/usr/bin/env python3
"""Under churn, one node after another loses its UDP heartbeats, while its connections to the other nodes work.

The loss is of both directions or of one, and lasts, or lets up for a moment each time before the 800 ms that a starved node gets.
No session with a hold time of 3 s may end, and the tables must be right while the fault lasts (P3, P8). Its number names no bug."""

import os
import time

from common import Lab, background
from speakers import both_versions, run_lab, say, settle, standard_load

FAULTS = [(hooks, period_s) for period_s in (None, 0.7) for hooks in (("input", "output"), ("input",), ("output",))]
LETS_UP_S, LASTS_S = 0.05, 6
# The nodes' own shell switches the rule, as starting a process there takes too long.
SWITCH = "while [ -e {flag} ]; do nft '{rules}'; sleep {period_s}; nft delete table inet loss; sleep {pause_s}; done"


def lose_heartbeats(lab: Lab, node: int, hooks: tuple[str, ...], period_s: float | None) -> None:
    """Returns once the file `flag` is gone."""
    chains = "".join(f"chain {it} {{ type filter hook {it} priority 0; udp dport 7179 drop; }}; " for it in hooks)
    flag, rules = f"{lab.files}/flag", f"table inet loss {{ {chains}}}"
    lasting = f"nft '{rules}'; while [ -e {flag} ]; do sleep 0.1; done; nft delete table inet loss"
    done = lab.on(node, "sh", "-ec", SWITCH.format(flag=flag, rules=rules, period_s=period_s, pause_s=LETS_UP_S) if period_s else lasting)
    assert not done.returncode, done.stderr


def check(lab: Lab) -> list[str]:
    assert settle(lab)
    load = standard_load(8, hold=3)
    found = load.verdict()
    for turn, (hooks, period_s) in enumerate(FAULTS):
        node, taken_out = (turn + int(os.environ.get("FIRST", "0"))) % lab.nodes, len(lab.depositions())
        load.start()
        with open(f"{lab.files}/flag", "wb") as flag:
            striker = background(lose_heartbeats, lab, node, hooks, period_s)
        time.sleep(LASTS_S)
        found += [f"n{node}, {hooks}, {period_s}: {it}" for it in load.verdict()] + ["nft has failed"] * (not striker.is_alive())
        os.remove(flag.name)
        striker.join()
        say(f"n{node}, {hooks}, {period_s}: longest pause {load.longest_pause:.2f} s, {len(lab.depositions()) - taken_out} taken out", found)
        assert settle(lab, 120)
    return found + lab.log("panic")[:3]


run_lab(check, both_versions(hold=3), int(os.environ.get("NODES", "3")), ["--racks", os.environ.get("RACKS", "0")])
