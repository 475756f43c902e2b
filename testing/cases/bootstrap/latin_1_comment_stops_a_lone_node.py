#!/usr/bin/env python3
"""A cluster of one has saved its configuration. Somebody adds the comment "Zürich" to a group in its file, with an editor that saves
Windows-1252. `[cluster]` is untouched, and still says `standalone = true`. After its next restart the node serves nobody, and tells the
operator to "put `standalone = true` under [cluster]", where that line already is.

HOW=bracket leaves the bracket of `steering.gateways` open instead, and HOW=merge leaves git's conflict markers in a group.

Promises: C2, an error elsewhere in the file does not stop a node that has a saved configuration; O18, a waiting node gives its reason.

CONTROL=1 misspells a key of that group instead."""

from disks import *

MISTAKES = {
    "latin": (b"[group.clients]\n", "[group.clients]\n# Zürich\n".encode("cp1252")),
    "bracket": (b'::fe"]', b'::fe"'),
    "merge": (b'role = "client"', b'<<<<<<< HEAD\nrole = "client"\n=======\nrole = "non-client"\n>>>>>>> draft'),
    "key": (b"role =", b"rolle ="),
}


def check(net):
    plant = Plant(net, 1)
    plant.found([0])
    assert plant.connect("198.19.0.1")
    text = plant.installed(0).encode().replace(*MISTAKES["key" if CONTROL else os.environ.get("HOW", "latin")])
    with open(plant.path(0, "stratus.toml"), "wb") as file:
        file.write(text)
    plant.kill(0)
    plant.start(0)
    if plant.connect("198.19.0.2", 20):
        return []
    plant.tell(0, "show", "cluster")
    return ["20 s after its restart the node serves nobody, because of a mistake outside [cluster] and its own entry"]


wiring.main(check)
