#!/usr/bin/env python3
"""A file with mistyped values of `second_address` is applied, and rolled back while the second path is cut. The other nodes listen on
the earlier addresses, yet keep the mistyped ones.

Promises: C13, and docs/operating.md: a node keeps its present `second_address` "unless it listens on the earlier one".
Cause: since the fix of bug 1453, `keep_addresses` (stratus/src/api/configuration/mod.rs) calls the earlier address, and takes silence for no.
A node in service could be asked over the first path.
CONTROL=1: there is no cut."""

from disks import *


def check(net):
    plant = Plant(net, second=True)
    plant.found([0, 1, 2])
    text = re.sub(r'(second_address = "[\d.]+):7179', r"\1:7197", plant.text(plant.machines))
    assert not plant.tell(0, "config", "apply", net.write("next.toml", text))[0]
    if not CONTROL:
        net.sh("n0", "ip route add blackhole 198.18.0.11; ip route add blackhole 198.18.0.12")
    assert not plant.tell(0, "config", "rollback")[0]
    kept = re.findall(r"[\d.]+:7197", plant.json(0, "config", "show")["text"])
    return [f"after the rollback the configuration still has {kept}, where no node has ever listened"] * bool(kept)


main(check)
