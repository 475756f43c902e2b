#!/usr/bin/env python3
"""wrong_disks.py ROW: machines come back with disks or files that are empty, old or from before a growth. No second cluster may serve, and no confirmed
change may be given up in silence. ROWS has the names, and each says its story."""

from machines import *

MISTAKES = {
    "typo": lambda entries: entries + "[policy.new\n",
    "misspelt": lambda entries: entries.replace("[[node]]", "[[nodes]]"),
    "misplaced": lambda entries: entries.replace("[[node]]", "[[cluster.node]]"),
}


def lone_disk(site):
    """A cluster of one has grown to three. n0 gets back its disk from before, and starts cut off, with each of the MISTAKES in the others' entries in turn."""
    site.found([0])
    copy = shutil.copy(site.path(0, "data/state"), site.path(0, "copy"))
    site.grow_from_one([1, 2])
    site.cut(0, 1, 2)
    found = []
    for name, mistake in MISTAKES.items():
        site.kill(0)
        shutil.copy(copy, site.path(0, "data/state"))
        site.install(0, site.text([0]) + mistake(node_entry(1) + node_entry(2)))
        site.start(0)
        time.sleep(8)
        assert site.cluster(1)
        found += [f"with the mistake `{name}`, two clusters serve one address"] * bool(site.cluster(0))
    return found


def lone_file(site):
    """A cluster of one has grown to four, and n0 was removed. It boots with its first file and an empty disk, or with `image` its first disk too.
    Its port towards the nodes comes up 4 s late."""
    site.found([0])
    first, copy = site.installed(0), shutil.copy(site.path(0, "data/state"), site.path(0, "copy"))
    site.grow_from_one([1, 2, 3])
    assert not site.tell(1, "node", "remove", "n0")[0]
    site.kill(0)
    shutil.copy(copy, site.path(0, "data/state")) if "image" in sys.argv else site.wipe(0)
    site.install(0, first)
    site.cut(0, 1, 2, 3)
    site.start(0)
    time.sleep(4)
    site.cut(0)
    time.sleep(20)
    assert site.cluster(1)
    return ["20 s after it was first called, the lone node still serves the cluster's address"] * bool(site.cluster(0))


def lost_disks(site):
    """Four disks of five are lost. The nodes must wait, also beside the fifth, and name the command that carries its disk on. After that and a
    further change, the fifth comes back with its disk from before, which has had many more."""
    site.found(range(5))
    for last in range(20, 30):
        site.change(0, last)
    time.sleep(0.5)
    site.kill(*range(5))
    old = shutil.copy(site.path(4, "data/state"), site.path(4, "old"))
    list(map(site.wipe, range(4)))
    site.start(*range(4))
    time.sleep(6)
    found = ["empty disks form a cluster"] * bool(site.cluster(0))
    site.start(4)
    found += [f"n{i} does not name the command" for i in (0, 4) if not site.says(i, "cluster create.*--from")]
    site.kill(*range(5))
    assert not site.create(4, "--from", site.path(4, "data/state"))[0]
    site.give_id(*range(4))
    site.start(*range(5))
    assert site.settle(0)
    site.change(0, 30)
    site.kill(*range(5))
    shutil.copy(old, site.path(4, "data/state"))
    site.start(*range(5))
    assert site.settle(0)
    return found + ["a confirmed change is not in force"] * (site.changes(4) != set(range(20, 31)))


def late_mount(site):
    """After a loss of power the nodes start before their data folders are mounted, which a rename stands for."""
    site.found(range(3))
    site.change(0, 1)
    time.sleep(0.5)
    site.kill(0, 1, 2)
    for i in range(3):
        os.rename(site.path(i, "data"), site.path(i, "volume"))
    site.start(0, 1, 2)
    time.sleep(6)
    found = ["a cluster forms without its disks"] * bool(site.cluster(0))
    for i in range(3):
        os.rename(site.path(i, "data"), site.path(i, "beneath"))
        os.rename(site.path(i, "volume"), site.path(i, "data"))
    time.sleep(3)
    site.restart(0, 1, 2)
    return found + ["the confirmed change is not in force"] * (not site.settle(0) or site.changes(0) != {1})


def copied_back(site):
    """Four disks of five get old copies by hand, and form the cluster. The fifth joins later, with the only record of a rollback, or with `removal` of a
    change and its own removal. It must keep that record and say so, and a restore from it must work."""
    site.found(range(5))
    site.change(0, 1)
    time.sleep(0.5)
    copies = [shutil.copy(site.path(i, "data/state"), site.path(i, "copy")) for i in range(4)]
    if "removal" in sys.argv:
        site.change(0, 2)
        assert not site.tell(0, "node", "remove", "n4")[0]
    else:
        assert not site.tell(0, "config", "rollback", "--force")[0]
    confirmed = site.changes(0)
    time.sleep(0.5)
    site.kill(*range(5))
    for i, it in enumerate(copies):
        shutil.copy(it, site.path(i, "data/state"))
    site.start(*range(4))
    assert site.settle(0, whole=False)
    site.start(4)
    assert site.settle(0)
    time.sleep(1)
    site.tell(0, "show", "cluster")
    named = re.findall(r"(\S*state\.kept-\d+)", "".join(site.lab.log("WARN.*m4.log")))
    if not named:
        return ["a confirmed change is not in force, and its last record is not kept and named"]
    site.kill(*range(5))
    assert not site.create(0, "--from", named[0], "--discard-newer")[0]
    site.give_id(*range(5))
    site.start(*range(5))
    return ["the kept record does not bring the change back"] * (not site.settle(0) or site.changes(0) != confirmed)


def rival_stops(site):
    """n0 and n1 are cut off, and are recovered by mistake. The cut heals, and `cluster stop` is run on n0, with `broken` after n1 has died."""
    site.found(range(5))
    for i in 0, 1:
        site.cut(i, 2, 3, 4)
    site.kill(0, 1)
    # The command refuses, and the new cluster does not form, while n0 hears the real cluster on the peers' segment.
    assert "is serving" in site.recover(0, "n2", "n3", "n4", words=["--with", "n0,n1"])[1]
    site.lab.on(0, "ip", "link", "set", "peer0", "down")
    assert not site.recover(0, "n2", "n3", "n4", words=["--with", "n0,n1"])[0]
    site.give_id(1)
    site.start(0, 1)
    assert wait_for(lambda: time.sleep(0.2) or not site.do(0, "show", "cluster")[0], 20)
    site.lab.on(0, "ip", "link", "set", "peer0", "up")
    assert site.settle(0)
    for i in 0, 1:
        site.cut(i)
    time.sleep(4)
    site.kill(*[1] * ("broken" in sys.argv))
    time.sleep(2)
    assert site.cluster(2)
    site.tell(0, "cluster", "stop", "--force")
    time.sleep(5)
    return ["the real cluster has stopped too"] * (not site.cluster(2)) + ["the rival runs on"] * site.is_running(0)


ROWS = {it.__name__: it for it in (lone_disk, lone_file, lost_disks, late_mount, copied_back, rival_stops)}
on_site(ROWS[sys.argv[1]], nodes=5)
