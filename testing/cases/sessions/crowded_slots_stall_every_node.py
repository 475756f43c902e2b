#!/usr/bin/env python3
"""64 ranges have an export policy each and a small `max_sessions`, so each is placed in four slots. One range's limit is raised,
HOSTS hosts connect from it, and each announces one /32 of the same /16. All is quiet. One node is then killed, and started again.

The shards that change hands are read from the slots. Each read searches a slot's sessions once for each of them, and one
that finds no route costs the step nothing. No healthy node may be taken out, and no session may end (P1, P6).

With DRAIN=1 nothing fails: the node is drained and undrained.
With CONTROL=1 the range has the high limit from the start, so its hosts are spread over all slots. It needs four cores.
"""

import os
import struct
import time
from pathlib import Path

from common import STRATUS, config, update, wait_for
from limits_lib import CONTROL, CORES, Crowd, Watch, client_address, pin, plain, setting
from speakers import run_lab

HOSTS, LOW, HIGH = setting("HOSTS", 7000), "max_sessions = 10\n", "max_sessions = 20000\n"
DRAIN = setting("DRAIN", 0)


def group(n):
    block, limit = (f"198.19.{128 + n}.0/24", "max_sessions = 11\n") if n else ("198.19.0.0/17", HIGH if CONTROL else LOW)
    policy = f'[policy.p{n}]\ndefault = "reject"\nterm = [{{ match.community = ["1:{n}"], then.action = "accept" }}]\n'
    return policy + f'[group.g{n}]\nrole = "client"\nhold_time = 9\nexport = "p{n}"\n[[peer]]\naddress = "{block}"\ngroup = "g{n}"\n{limit}'


def table(n):
    return plain(client_address(n), b"\x20\x0a\x01" + struct.pack("!H", n)) + update()


def check(lab):
    assert len(CORES) >= 4
    os.sched_setaffinity(0, CORES[-1:])
    hosts = Crowd(map(client_address, range(HOSTS)), first=table, dials_per_s=2000)
    pin(lab)
    watch = Watch(lab, hosts)
    raised = Path(lab.files, "raised.toml")
    raised.write_text(Path(lab.files, "stratus.toml").read_text().replace(LOW, HIGH))
    assert lab.on(0, STRATUS, "config", "apply", str(raised)).returncode == 0
    hosts.order("connect")
    assert wait_for(lambda: hosts.count(hosts.UP) == HOSTS, 30)
    watch.calm("connected", 4)
    if DRAIN:
        for verb in ("drain", "undrain"):
            done = lab.on(0, "timeout", "15", STRATUS, "node", verb, "n1")
            watch.note(verb, "exited with", done.returncode)
    else:
        lab.fault("kill", 1)
        watch.calm("killed", 2)
        lab.fault("restart", 1)
        time.sleep(0.3)
        pin(lab)
    wait_for(lambda: hosts.count(hosts.UP) == 0, 16)
    watch.note("afterwards")
    return watch.complaints(not DRAIN)


WITNESSES = '[[peer]]\naddress = "198.19.7.0/24"\ngroup = "clients"\n'
run_lab(check, config(rest="".join(map(group, range(64))) + WITNESSES), seconds=120)
