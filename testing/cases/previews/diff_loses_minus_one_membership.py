#!/usr/bin/env python3
"""`config diff` says that a peer loses 18,446,744,073,709,551,615 prefixes, and `apply` refuses a change that costs none.

A PE has sent the default RT-constrain membership, and one other. The core's group is changed to
`rt_constrain.send = "memberships"`, so the core is sent that PE's default in place of Stratus's own. It loses nothing.

Promise: `diff` counts what each peer would gain, lose or see changed, and `apply` refuses only a loss (docs/operating.md).
Cause: `Audience::compare` (crates/rib/src/inspect/preview/audience.rs) takes one off `lost` when the table's route takes
turns with a default of our own, as `of_own_defaults` has counted that as lost. But that counts only unicast defaults,
and not the default membership. The sum is -1, which the answer casts to an unsigned number.
CONTROL=1 has the PE send no default membership.
"""

import json
import time

import record
from common import config, wait_for
from record import CONTROL, RTC, VPN, A, Router, cli, ip
from speakers import run_lab, say, settle

FAMILIES = 'families = ["vpnv4", "rt-constrain"]\n'
CORE = f'[group.core]\nrole = "non-client"\n{FAMILIES}[[peer]]\naddress = "198.19.1.1"\ngroup = "core"\n'


def check(lab):
    assert settle(lab)
    pe, core = (Router(it, families=(VPN, RTC), hold=9).open() for it in ("198.19.0.1", "198.19.1.1"))
    pe.send(pe.announce([record.membership(1)] + [(RTC, b"\0")] * (not CONTROL), A(hop=ip(pe.address), lp=100)))
    pe.end_of_rib()
    core.end_of_rib()
    assert pe.acknowledged() and wait_for(lambda: core.table, 10)
    time.sleep(1)
    core.may_end = True
    file = record.file_with(lab, config(FAMILIES, rest=CORE.replace(FAMILIES, FAMILIES + 'rt_constrain.send = "memberships"\n')))
    say(cli(lab, "config", "diff", file).stdout)
    effects = json.loads(cli(lab, "--json", "config", "diff", file).stdout)["effects"]
    complaints = [f"`diff` says {it}" for it in effects["peers"] if max(it["lost"], it["gained"]) > 1]
    done = cli(lab, "config", "apply", file)
    return complaints + [f"`apply` refuses: {done.stderr.strip()}"] * bool(done.returncode)


run_lab(check, config(FAMILIES, rest=CORE), seconds=60)
