#!/usr/bin/env python3
"""Bug 2100: peers are removed, handed over, and configured again. What the cluster still has of them must be found again.

Some are held down, and others have sessions that cannot finish closing. Ten groups with their own policies have them all placed by update group.
The hold-downs must last until `peer clear`, and the next hand-over must end no session.
"""

import os
import subprocess

from common import ROUTER, STRATUS, wait_for
from operating import cli, fetch, said
from restarts import keys
from speakers import V4, Speaker, run_lab

os.environ.setdefault("STRATUS_SECOND_BIN", STRATUS or "")
ADDRESSES = [f"198.19.2.{n + 1}" for n in range(20)]
HELD, CLOSING = ADDRESSES[:2], ADDRESSES[2:4]
GROUP = """[group.g{0}]\nrole = "client"\nhold_time = 30\nmax_prefixes = 2\nexport = "p{0}"
[policy.p{0}]\ndefault = "accept"\nterm = [{{ match.community = ["9:{0}"], then.action = "reject" }}]\n"""
PEERS = "".join(f'[[peer]]\naddress = "{it}"\ngroup = "g{n % 10}"\n' for n, it in enumerate(ADDRESSES))


def check(lab):
    os.environ["XDG_STATE_HOME"] = f"{lab.files}/notes"

    def do(*words, node):
        done = cli(lab, *words, node=node)
        assert not done.returncode, said(done)

    def state(address, node):
        return (fetch(lab, f"/v1/peers/{address}", node) or {}).get("state")

    for peer in (Speaker(it, [V4], hold=30) for it in HELD):
        peer.send(peer.announcement(keys(3)))
    assert wait_for(lambda: all(state(it, 0) == "held-down" for it in HELD), 10)
    silenced = [Speaker(it, [V4], hold=30) for it in CLOSING]
    drops = "".join(f"ip saddr {it.address} drop; " for it in silenced)
    subprocess.run(["nft", f"table inet cut {{ chain out {{ type filter hook output priority 0; {drops}}}; }}"], check=True)
    do("peer", "remove", *HELD, *CLOSING, node=0)
    lab.fault("upgrade")
    do("config", "rollback", "1", node=3)
    due = dict.fromkeys(HELD, "held-down") | dict.fromkeys(CLOSING, "closing")
    failures = [f"{it} is {state(it, 3)}, not {due[it]}" for it in due if state(it, 3) != due[it]]
    for address in HELD:
        cli(lab, "peer", "clear", address, node=3)
    peers = [Speaker(it, [V4], hold=30) for it in HELD]
    lab.fault("upgrade")
    wait_for(lambda: any(it.ended for it in peers), 2)
    return failures + [f"the next hand-over ended the session of {it.address}: {it.ended}" for it in peers if it.ended]


run_lab(check, ROUTER + "".join(map(GROUP.format, range(10))) + PEERS)
