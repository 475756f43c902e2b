#!/usr/bin/env python3
"""Four disks of five are lost once, and the runbook's "Changes are missing" is followed to its end: the cluster is whole, and has all its changes.
Later a peer is disabled, which all five disks save. Then the power fails, and n4 alone comes back with a backup from before all that. The cluster
forms "with the last configuration that it confirmed, although one disk may be empty, old, corrupt or full" (docs/guarantees.md).

With `late` there is no backup: n4 stays off until the power fails. With `silent` the peer is disabled by `config apply` of every node's file,
after the backup, and then all five disks are lost, so that the cluster begins again from that file. CONTROL=1 loses no disks."""

from machines import *

BAD = "198.18.1.7"
IS_SILENT = "silent" in sys.argv


def check(site):
    site.found(range(5))
    for last in range(20, 42):
        assert not site.do(0, "peer", "disable", f"198.18.1.{last}")[0]
    time.sleep(0.5)
    backup = shutil.copy(site.path(4, "data/state"), site.path(4, "backup"))
    if IS_SILENT:
        text = site.do(0, "config", "show")[1].replace("disabled_peers = [", f'disabled_peers = ["{BAD}", ') + "\n"
        for i in range(5):
            site.install(i, text)
        assert not site.do(0, "config", "apply", "--force", site.path(0, "stratus.toml"))[0]
    site.kill(*range(5))
    for i in () if os.environ.get("CONTROL") else range(4 + IS_SILENT):
        site.wipe(i)
    site.start(*range(4))
    assert site.settle(0, whole=False)
    if "late" not in sys.argv:
        site.start(4)
        assert site.settle(4)
        time.sleep(1)
        if advice := re.search("`stratus (config apply [^`]*)` there", site.do(0, "show", "cluster")[1]):
            assert not site.do(4, *advice[1].split())[0]
    assert IS_SILENT or not site.do(0, "peer", "disable", BAD)[0]
    assert BAD in site.do(0, "config", "show")[1]
    time.sleep(2)
    assert "Missing" not in site.do(0, "show", "cluster")[1]
    site.kill(*range(5))
    shutil.copy(backup, site.path(4, "data/state"))
    site.start(*range(5))
    assert site.settle(0)
    time.sleep(1)
    is_silent = "Missing" not in site.tell(0, "show", "cluster")[1]
    try:
        Speaker(BAD, patience=2)
        return ["one old disk has outranked four good ones: the confirmed change is not in force, and the peer has a session"] + ["`show cluster` says nothing"] * is_silent
    except OSError:
        return []


on_site(check, nodes=5)
