#!/usr/bin/env python3
"""n4 is off while the cluster goes back to the release before, makes 22 changes, and is upgraded again. Its disk is merely behind, so `show cluster`
must not say that changes are missing (docs/runbook.md), nor advise to apply its configuration.

OLD_STRATUS names the earlier program. CONTROL=1 runs the present one all along."""

from machines import *

OLD = STRATUS if os.environ.get("CONTROL") else os.environ.get("OLD_STRATUS") or sys.exit(2)


def check(site):
    site.found(range(5))
    assert not site.do(0, "peer", "disable", "198.18.1.1")[0]
    time.sleep(1)
    site.kill(*range(5))
    site.start(*range(4), program=OLD)
    assert not site.do(0, "wait", program=OLD, seconds=30)[0]
    for last in range(2, 24):
        assert not site.do(0, "peer", "disable", f"198.18.1.{last}", program=OLD)[0]
    site.do(0, "cluster", "stop", "--force", program=OLD)
    site.kill(*range(5))
    site.start(*range(5))
    assert site.settle(0)
    time.sleep(1)
    is_advised = "Missing" in site.tell(0, "show", "cluster")[1]
    return ["`show cluster` advises to apply a configuration that is 22 changes behind"] * is_advised


on_site(check, nodes=5)
