#!/usr/bin/env python3
"""A rollback puts back values of `second_address` on which no node listens. The first path's failure then takes nodes out.

The second path is moved to another port, as the manual says: apply, copy the file, restart. `config rollback` keeps an `address` on which a node
listens, but not these. `show cluster` has no line `Wrong address`, and `wait --redundant` and `doctor` pass. After the next restarts the
second path is dead, which only the log and a metric say. `--confirm-within` is accepted for such a change too, so its timer does the same.

Promises: C13, C12 and D8. It is the admitted rest of bug 800.
Cause: `kept_by_rollback` and `wrong` (control/src/addresses.rs), and `membership` (control/src/revisions.rs), compare only `address`.
CONTROL=1: there is no rollback."""

from disks import *


def check(net):
    plant = Plant(net, second=True)
    plant.found([0, 1, 2])
    peers = [plant.connect(f"198.19.0.{n}") for n in range(1, 7)]
    text = re.sub(r'(second_address = "[\d.]+):7179', r"\1:7279", plant.text(plant.machines))

    def restart_all():
        for i in plant.machines:
            plant.install(i, text)
            plant.kill(i, how=signal.SIGTERM)
            plant.start(i)
            assert plant.settle(i)

    assert not plant.tell(0, "config", "apply", net.write("next.toml", text))[0]
    restart_all()
    if not CONTROL:
        assert not plant.tell(0, "config", "rollback")[0]
    restart_all()
    time.sleep(3)
    assert not plant.tell(0, "wait", "--redundant", "--timeout", "10s")[0] or not CONTROL
    was_degraded, since = plant.cluster(0)["degraded"], time.monotonic()
    net.sh(None, "ip link set inner down")
    time.sleep(12)
    states = [it["state"] for it in (plant.cluster(0) or plant.cluster(1) or {"nodes": []})["nodes"]]
    is_hurt = states != ["up"] * 3 and not was_degraded
    return [f"the cluster was not degraded, and after the first path's failure its nodes are {states}"] * is_hurt + ended(peers, since)


main(check)
