#!/usr/bin/env python3
"""All disks have room for the running configuration, but not for a file with a long prefix list. `config apply` fails, yet the change is in force.

From then on nothing can be saved. `peer disable` is refused, and the rollback that the message advises cannot be saved either, as its history
has the long text. No race is needed: the trial write has the old size.

Promise: C5, and docs/configuration.md: a change "is refused if most disks are full". It is row 1.19 of the admitted faults.
Cause: `replace` (stratus/src/api/configuration/mod.rs) has `Change::CheckDisks` save what the disks already have, whatever the new size.
CONTROL=1: the disks are quite full, and the change is refused."""

from disks import *

LIST = ", ".join(f'"10.{it // 250}.{it % 250}.0/24"' for it in range(10_000))
POLICY = f'[policy.long]\ndefault = "accept"\nterm = [{{ match.prefix = [{LIST}], then.local_pref = 200 }}]\n'


def check(net):
    plant = Plant(net)
    plant.found([0, 1, 2])
    for i in plant.machines:
        net.sh(None, f"head -c {0 if CONTROL else 100_000} /dev/zero >{plant.path(i, 'data/room')}")
        plant.fill(i)
        os.remove(plant.path(i, "data/room"))
    text = plant.text(plant.machines, POLICY).replace('role = "client"', 'role = "client"\nimport = "long"')
    status, told = plant.do(0, "config", "apply", net.write("next.toml", text))
    say(status, told[-300:])
    is_in_force = "policy.long" in plant.do(0, "config", "show")[1]
    plant.tell(0, "peer", "disable", "198.19.0.1")
    return ["`config apply` has failed, and its change is in force"] * bool(status and is_in_force)


main(check)
