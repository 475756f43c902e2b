#!/usr/bin/env python3
"""Bug 1820. Another job's peer, and a disabled peer, are safe from the master file after a hand-over too.
HOW=restore restores a backup instead, from before a change that the master file's note names."""

import pathlib

from disks import *
from upgrade import pair_of

LEAKER, ADDED = "198.19.0.9", '\n[[peer]]\naddress = "198.18.2.1"\ngroup = "clients"\n'


def applies(do, file):
    for verb in "diff", "apply":
        status, told = do("config", verb, file)
        say(told)
    return not status


def others_act(net, do, text):
    assert applies(do, net.write("job.toml", text + ADDED)) and not do("peer", "disable", LEAKER)[0]


def verdict(net, do, text):
    if applies(do, net.write("master.toml", text)) or "198.18.2.1" not in do("config", "show")[1]:
        return ["the master file deleted another job's peer"]
    if not applies(do, net.write("master.toml", text + ADDED)):
        return ["a file that has the other's peer is refused"]
    return ["the master file enabled the disabled peer"] * (LEAKER not in do("config", "show")[1])


def hand_over(net):
    pair = pair_of(net)
    pair.start()
    others_act(net, pair.old.do, pathlib.Path(pair.old.file).read_text())
    successor = pair.new
    return pair.hand_over() or verdict(net, successor.do, pathlib.Path(successor.file).read_text())


def restore(net):
    plant = Plant(net)
    plant.found([0, 1, 2])

    def do(*words):
        return plant.do(0, *words)

    others_act(net, do, plant.installed(0))
    backup = shutil.copy(plant.path(0, "data/state"), f"{net.files}/state.backup")
    assert applies(do, net.write("master.toml", plant.installed(0) + ADDED + "[policy.later]\ndefault = 'accept'\n"))
    plant.stop_all(0)
    plant.wipe(0, 1, 2)
    assert not plant.create(0, "--from", backup, "--discard-newer")[0]
    plant.give_id(1, 2)
    plant.start(0, 1, 2)
    assert plant.settle(0)
    # The master file has had that peer, in a change that is now lost. It is refused, as nothing shows that any more.
    return verdict(net, do, plant.installed(0))


wiring.main(restore if os.environ.get("HOW") == "restore" else hand_over)
