#!/usr/bin/env python3
"""A core lacks a membership that its export policy lets through, because another core's policy rejects it.

Twelve non-clients are sent memberships, each through an export policy of its own that only filters. Two PEs want the same
targets. All policies reject the better PE's paths, and the other PE's path to each target passes just one policy.
Most cores are sent none of their memberships, until they ask for a refresh. CORES=3 NODES=1 shows it too.

Promises: B3 and F15, "a group is sent the best path that its export rules let through". This is bug 909 with several groups.
Cause: the shared encoder compares the paths that two groups take only if their locations differ (`Sorter::new` in
crates/rib/src/export/shared_encoder.rs). In RT-constrain they take them by `ranking`, which also differs by policy.
CONTROL=1: the policies also edit, so the groups share no encoder.
"""

import os
import time

from common import config, run, wait_for
from record import CONTROL, RTC, VPN, A, Router, ip, membership
from speakers import say, settle

CORES = range(1, 1 + int(os.environ.get("CORES", "12")))
FAMILIES = 'families = ["vpnv4", "rt-constrain"]'


def core(n):
    edit = ', { match.community = ["9:9"], then.med = 1 }' * CONTROL
    return f"""
[policy.core{n}]
default = "accept"
term = [{{ match.community = ["1:99", "1:{n}"], then.action = "reject" }}{edit}]
[group.core{n}]
role = "non-client"
{FAMILIES}
rt_constrain.send = "memberships"
export = "core{n}"
passive = true
[[peer]]
address = "198.19.1.{n}"
group = "core{n}"
"""


def check(lab):
    assert settle(lab)
    better, other = (Router(f"198.19.0.{n}", families=(VPN, RTC)).open() for n in (1, 2))
    cores = [Router(f"198.19.1.{n}", families=(VPN, RTC)).open() for n in CORES]
    due = {n: [membership(10 * n + it) for it in range(10)] for n in CORES}

    def send(pe, keys, preference, communities):
        pe.send(pe.announce(keys, A(hop=ip(pe.address), lp=preference, comms=tuple(1 << 16 | it for it in communities))))
        time.sleep(0.2)

    time.sleep(1)
    for n, keys in due.items():
        send(better, keys, 110, [99])
        send(other, keys, 100, [it for it in CORES if it != n])
    wait_for(lambda: all(len(it.table) == 10 for it in cores), 31)
    found = [f"after 30 s {it.address} holds {len(it.table)} of its 10 memberships" for it in cores if len(it.table) != 10]
    for it in cores:
        it.refresh(RTC)
    time.sleep(1)
    say("after a refresh the cores hold", [len(it.table) for it in cores])
    return found


run(check, config(FAMILIES, rest="".join(map(core, CORES))), nodes=int(os.environ.get("NODES", "3")))
