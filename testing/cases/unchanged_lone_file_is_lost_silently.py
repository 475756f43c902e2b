#!/usr/bin/env python3
"""A cluster of two has had a change, and is shrunk to one, with a file of its own that disables a peer. It is grown again from that file, and n1 still has its old
disk. If one old disk brings an older configuration back, `show cluster` must say so (docs/guarantees.md), as it does since the fix of bug 361.

CONTROL=1 disables the peer by a command on the lone node."""

from machines import *

BAD = "198.18.1.7"


def stop(site):
    assert not site.do(0, "cluster", "stop", "--force")[0]
    for it in site.running.values():
        it.wait(20)


def check(site):
    site.found([0, 1])
    assert not site.do(0, "peer", "disable", "198.18.1.9")[0]
    stop(site)
    site.wipe(0)
    own = "" if os.environ.get("CONTROL") else f'disabled_peers = ["{BAD}"]\n'
    site.install(0, site.text([0]).replace("[router]\n", "[router]\n" + own))
    site.start(0)
    assert site.settle(0, whole=False) and (own or not site.tell(0, "peer", "disable", BAD)[0])
    text = site.do(0, "config", "show")[1] + "\n" + node_entry(1)
    stop(site)
    assert BAD in text
    for i in 0, 1:
        site.install(i, text)
    site.start(0, 1)
    assert site.settle(0)
    time.sleep(1)
    shown = site.tell(0, "show", "cluster")[1]
    is_silent = "Missing" not in shown
    if advice := re.search("`stratus (config apply [^`]*)` there", shown):
        assert not site.tell(0, *advice[1].split(), "--force")[0]
    print(*site.lab.log(r"WARN.*(saved|record|file).*\[m")[-4:], sep="\n")
    try:
        Speaker(BAD, patience=2)
        return ["the lone node's configuration is not in force, and the peer has a session"] + ["`show cluster` says nothing"] * is_silent
    except OSError:
        return []


on_site(check, nodes=2)
