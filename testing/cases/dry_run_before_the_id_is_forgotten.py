#!/usr/bin/env python3
"""EARLIER_BIN names the program of an earlier release. A cluster with 2.4 MB of prefix lists is upgraded from that. An operator looks at `config rollback --dry-run`, and another on
the same account then disables two peers. "After `rollback --dry-run`, that rollback is refused if anything has changed since" (docs/configuration.md).
With `restore` the configuration is short and there is no upgrade, but all nodes are restored from a backup after the dry run. CONTROL=1 leaves out the upgrade, or the restore."""

from machines import *

CONTROL, IS_RESTORED = bool(os.environ.get("CONTROL")), "restore" in sys.argv
FIRST = STRATUS if CONTROL or IS_RESTORED else os.environ.get("EARLIER_BIN") or sys.exit(2)
os.environ["STRATUS_NO_WAIT"] = "0"


def check(site):
    run = lambda *words, **options: not site.tell(0, *words, **options)[0]
    os.environ["XDG_STATE_HOME"] = f"{site.folder}/home"
    prefixes = ",".join(f'"{20 + i // 65536}.{i // 256 % 256}.{i % 256}.0/24"' for i in range(10 if IS_RESTORED else 140_000))
    site.found(range(3), f"[prefix_set.long]\nprefixes = [{prefixes}]\n", program=FIRST)
    assert run("peer", "disable", "198.19.0.1", program=FIRST)
    time.sleep(1)
    backups = [shutil.copy(site.path(i, "data/state"), site.path(i, "backup")) for i in range(3)]
    if IS_RESTORED:
        assert run("peer", "disable", "198.19.0.2") and run("config", "rollback", "--dry-run")
        time.sleep(1)
    site.kill(0, 1, 2)
    if IS_RESTORED and not CONTROL:
        [shutil.copy(it, site.path(i, "data/state")) for i, it in enumerate(backups)]
    site.start(0, 1, 2)
    assert site.settle(0)
    if not IS_RESTORED:
        assert run("config", "rollback", "--dry-run") and run("peer", "disable", "198.19.0.2") and run("peer", "disable", "198.19.0.3")
    shown = "198.19.0.2" if IS_RESTORED else "198.19.0.1"
    is_done = run("config", "rollback")
    return ["the rollback was accepted, and undid another change than its dry run had shown"] * (is_done and (not CONTROL or shown in site.do(0, "config", "show")[1]))


on_site(check)
