#!/usr/bin/env python3
"""The new package is installed while the nodes of the release before still run, as docs/deployment.md has it ("install the package, then
`systemctl restart stratus`"). Meanwhile a peer must be shut out with `peer disable`.

OLD_STRATUS names the earlier program. CONTROL=1 gives the command with that."""

from machines import *

OLD = os.environ.get("OLD_STRATUS") or sys.exit(2)


def check(site):
    del os.environ["STRATUS_NO_WAIT"]
    for i in range(3):
        site.install(i, site.text(range(3)))
    site.start(0, 1, 2, program=OLD)
    assert not site.do(0, "wait", program=OLD, seconds=30)[0]
    status, _ = site.tell(0, "peer", "disable", "198.18.1.7", program=OLD if os.environ.get("CONTROL") else STRATUS)
    return ["the peer cannot be disabled"] * bool(status)


on_site(check)
