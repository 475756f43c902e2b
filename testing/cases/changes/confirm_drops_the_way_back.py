#!/usr/bin/env python3
"""The configuration has a prefix list of 2.3 MB. A small change is applied with `--confirm-within`, and confirmed. It then turns out to be wrong.
"`config rollback` undoes the last change" (docs/configuration.md).

CONTROL=1 applies the same change with no trial."""

from asking import *


def check(lab):
    entries = ",".join(f'"{32 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24"' for n in range(135_000))
    long = lambda text: text + f"\n[prefix_set.registered]\nprefixes = [{entries}]\n"
    limited = lambda text: long(text.replace("[group.clients]", "[group.clients]\nmax_prefixes = 5"))
    assert not cli(lab, 0, "config", "apply", edited(lab, long)).returncode
    say(os.path.getsize(edited(lab, limited)), "bytes")
    assert not cli(lab, 0, "config", "apply", edited(lab, limited), *["--confirm-within", "5m"] * (not CONTROL)).returncode
    assert CONTROL or not cli(lab, 0, "config", "confirm").returncode
    say(said(cli(lab, 0, "config", "history")))
    say(said(cli(lab, 0, "config", "rollback")))
    is_there = "max_prefixes = 5" in fetch(lab, 0, "/v1/config")["text"]
    return ["`config rollback` cannot undo the last change, as its confirmation has pushed the version before it out"] * is_there


run_lab(check, config())
