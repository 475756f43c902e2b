#!/usr/bin/env python3
"""A cluster of two is shrunk to one, just as the refusal of `node remove` advises. The lone node is told to disable a peer. Later it is grown again
by docs/deployment.md: it is stopped, both machines get a file with "all the nodes and all changes so far", and both are started. Nothing has said to
empty n1's disk. One old disk must not bring an older configuration back, and if it did, `show cluster` would have to say so, and name a command that puts the newer one back (docs/guarantees.md).

CONTROL=1 empties n1's disk."""

from machines import *

BAD = "198.18.1.7"


def stop(site):
    assert not site.do(0, "cluster", "stop", "--force")[0]
    for it in site.running.values():
        it.wait(20)


def check(site):
    site.found([0, 1])
    assert "empty data folder" in site.tell(0, "node", "remove", "n1")[1]
    stop(site)
    site.wipe(0)
    site.install(0, site.text([0]))
    site.start(0)
    assert site.settle(0, whole=False) and not site.tell(0, "peer", "disable", BAD)[0]
    text = site.do(0, "config", "show")[1] + "\n" + node_entry(1)
    stop(site)
    if os.environ.get("CONTROL"):
        site.wipe(1)
    for i in 0, 1:
        site.install(i, text)
    site.start(0, 1)
    assert site.settle(0)
    time.sleep(1)
    shown = site.tell(0, "show", "cluster")[1]
    is_silent = "Missing" not in shown
    if advice := re.search("`stratus (config apply [^`]*)` there", shown):
        assert not site.tell(0, *advice[1].split())[0]
    print(*site.lab.log(r"WARN.*(saved|record|file).*\[m")[-4:], sep="\n")
    try:
        Speaker(BAD, patience=2)
        return ["the confirmed change is not in force, and the peer has a session"] + ["`show cluster` says nothing"] * is_silent
    except OSError:
        return []


on_site(check, nodes=2)
