#!/usr/bin/env python3
"""Two machines of three are gone, and the survivor's disk is full. `cluster recover` succeeds, and says to start new machines with empty disks,
as docs/runbook.md does. They must join, or else something must say why not: "A node that cannot join says why".

CONTROL=1 leaves room on the disk."""

from machines import *


def check(site):
    site.found([0, 1, 2])
    assert not site.do(0, "peer", "disable", "198.18.1.7")[0]
    time.sleep(1)
    if not os.environ.get("CONTROL"):
        os.symlink("/dev/full", site.path(0, "data/state.new"))
    site.kill(1, 2)
    time.sleep(2)
    status, advice = site.tell(0, "cluster", "recover", "--without", "n1", "n2", "--force")
    for i in 1, 2:
        site.wipe(i)
    site.start(1, 2)
    status, why = site.tell(1, "wait", "--timeout", "25s")
    if not status:
        return []
    shown, lines = site.tell(0, "show", "cluster")[1], site.lab.log("WARN.*m1.log")
    print(*lines[-2:], sep="\n")
    is_told = re.search("full|cannot save", advice + why + shown + "".join(lines))
    return [] if is_told else ["the new machines do not join, and neither they nor any command says why"]


on_site(check)
