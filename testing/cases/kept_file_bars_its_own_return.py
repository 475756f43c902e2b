#!/usr/bin/env python3
"""Five nodes are backed up. A peer is disabled, and n4 is removed. The four members are restored from the backup, which has n4 again, so that is started too.
It has the only copy of both changes, and `show cluster` names the command that puts them back. "If nodes were removed among those changes, the command asks
for `--remove-nodes`" (docs/runbook.md). With that, it must work. CONTROL=1 leaves the removal out."""

from machines import *

BAD = "198.18.1.7"


def check(site):
    site.found(range(5))
    time.sleep(1)
    for i in range(4):
        shutil.copy(site.path(i, "data/state"), site.path(i, "backup"))
    assert not site.do(0, "peer", "disable", BAD)[0]
    assert os.environ.get("CONTROL") or not site.do(0, "node", "remove", "n4")[0]
    time.sleep(1)
    site.kill(*range(5))
    for i in range(4):
        shutil.copy(site.path(i, "backup"), site.path(i, "data/state"))
    site.start(*range(4))
    assert site.settle(0, whole=False)
    site.start(4)
    assert site.settle(0)
    time.sleep(2)
    kept = re.search(r"config apply (\S+)`", site.tell(0, "show", "cluster")[1])[1]
    site.tell(4, "config", "diff", kept)
    for options in [], ["--remove-nodes"], ["--remove-nodes", "--force"]:
        if not site.tell(4, "config", "apply", kept, *options)[0]:
            break
    return ["the command that `show cluster` names is refused, with every option"] * (BAD not in site.do(0, "config", "show")[1])


on_site(check, nodes=5)
