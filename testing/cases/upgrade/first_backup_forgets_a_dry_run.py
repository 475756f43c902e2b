#!/usr/bin/env python3
"""An operator looks at `config rollback --dry-run`. All nodes are then restored from a backup that was made before the first change, and another on the same account
disables a peer. "After `rollback --dry-run`, that rollback is refused if anything has changed since" (docs/configuration.md). CONTROL=1 makes the backup after the first change."""

from machines import *

os.environ["STRATUS_NO_WAIT"] = "0"


def check(site):
    run = lambda *words: not site.tell(0, *words)[0]
    os.environ["XDG_STATE_HOME"] = f"{site.folder}/home"
    site.found(range(3))
    assert not os.environ.get("CONTROL") or run("peer", "disable", "198.19.0.1")
    time.sleep(1)
    backups = [shutil.copy(site.path(i, "data/state"), site.path(i, "backup")) for i in range(3)]
    assert run("peer", "disable", "198.19.0.2") and run("config", "rollback", "--dry-run")
    site.kill(0, 1, 2)
    [shutil.copy(it, site.path(i, "data/state")) for i, it in enumerate(backups)]
    time.sleep(1)
    site.start(0, 1, 2)
    assert site.settle(0) and run("peer", "disable", "198.19.0.3")
    return ["the rollback was accepted, and undid another change than its dry run had shown"] * run("config", "rollback")


on_site(check)
