#!/usr/bin/env python3
"""The nodes run as a user of their own, as packaged. Root runs `cluster recover` on a survivor whose disk is full, and it fails. The operator
recovers on the other survivor, and frees the disk. The cluster forms and is "settled", and both disks have room. But the first node can never
save again, so every change, `peer disable` too, is refused with the advice to "look for full disks".

Promises: O16, a recovery can be repeated; C5, a change is refused if most disks are full.

CONTROL=1 leaves out the attempt that fails."""

from disks import *

USER = 179


def check(net):
    plant = Plant(net)
    plant.prepare([0, 1, 2])
    program = shutil.copy(STRATUS, net.files)
    net.sh(None, f"chmod 755 {net.files}; chown -R {USER}:{USER} {net.files}/m?")

    def start(*machines):
        user = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups", "--inh-caps=+net_raw", "--ambient-caps=+net_raw"]
        for i in machines:
            net.nodes[i] = net.spawn(f"n{i}", f"n{i}", *user, program, "run", *plant.place(i), "--threads", "1")
        assert plant.settle(0, whole=False)

    start(0, 1, 2)
    time.sleep(1)
    plant.kill(0, 1, 2)
    plant.fill(0)
    if not CONTROL:
        assert plant.create(0, "--without", "n2", "--force", verb="recover")[0]
    assert not plant.create(1, "--without", "n2", "--force", verb="recover")[0]
    plant.give_id(0)
    plant.free(0)
    start(0, 1)
    if not plant.tell(1, "--socket", plant.path(1, "data.sock"), "peer", "disable", "198.19.0.9")[0]:
        return []
    plant.tell(1, "show", "cluster")
    print(net.sh(None, f"ls -ln {plant.path(0, 'data')}"), *net.log("cannot save the configuration")[:1])
    return ["no disk is full, and the recovered cluster refuses every change"]


wiring.main(check)
