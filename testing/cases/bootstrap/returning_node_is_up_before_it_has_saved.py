#!/usr/bin/env python3
"""A node that was off during a change is `up` again before its disk has that change.

n2 is off while a leaking peer is disabled. It returns with a disk whose fsync takes 1.8 s (by strace). A script waits until
`stratus wait --redundant` returns, sees that n2 is `up`, and takes the manual's backup there. After a restore from it
the peer is let in. Only a change waits for the disks; a node that enters service does not, and has 2 s before it counts as `unsaved`.

HOW=replaced gives n2 an empty disk that hangs instead. `wait --redundant`, the last step of replacing a machine, exits with 0 all the same.

Promises: O14, a copy of `state` from any running `up` node is a full backup; O9.

CONTROL=1 leaves the disk sound."""

from disks import *

LEAKER = "198.19.0.9"
REPLACED = os.environ.get("HOW") == "replaced"


def check(net):
    plant = Plant(net)
    plant.found([0, 1, 2])
    plant.kill(2, how=signal.SIGTERM)
    assert not plant.tell(0, "peer", "disable", LEAKER)[0]
    if REPLACED:
        plant.wipe(2)
    time.sleep(6)
    if not CONTROL:
        delay = f"strace -f --seccomp-bpf -o /dev/null -P {plant.path(2, 'data/state.new')} -e trace=fsync -e inject=fsync:delay_enter={60_000 if REPLACED else 1800}ms"
        net.nodes[2] = net.spawn("n2", "n2", *delay.split(), STRATUS, "run", "--threads", "1", *plant.place(2))
    plant.start(2)
    say("n2 starts")
    if plant.tell(2, "wait", "--redundant", "--timeout", "15s")[0] or plant.cluster(2)["nodes"][2]["state"] != "up":
        assert not CONTROL
        return []
    if not os.path.exists(plant.path(2, "data/state")):
        return ["`wait --redundant` has exited with 0 and n2 is `up`, but its disk has no `state`"]
    backup = shutil.copy(plant.path(2, "data/state"), f"{net.files}/state.backup")
    plant.stop_all(0)
    plant.wipe(0, 1, 2)
    assert not plant.create(0, "--from", backup, "--discard-newer")[0]
    plant.give_id(1, 2)
    plant.start(0, 1, 2)
    assert plant.settle(0)
    return ["the backup of an `up` node lacks a `peer disable` that was confirmed 6 s earlier, and the peer has a session after the restore"] * bool(plant.connect(LEAKER, 3))


wiring.main(check)
