#!/usr/bin/env python3
"""Somebody disables a peer. Another operator's `config diff`, `config history` and `config rollback --dry-run` fail to print, as the disk is full.
Nothing has been seen, so `apply` and `rollback` must still refuse to undo that change. CONTROL=1 leaves the failed commands out."""

from asking import *


def check(lab):
    found, file = [], edited(lab, lambda text: text + "\n# mine\n")
    for look, act in [(["diff", file], ["apply", file]), (["history"], ["rollback"]), (["rollback", "--dry-run"], ["rollback"])]:
        os.environ["XDG_STATE_HOME"] = f"{lab.files}/other"
        assert not cli(lab, 0, "peer", "disable", f"198.19.9.{len(found) * 10 + len(look[0])}").returncode
        os.environ["XDG_STATE_HOME"] = f"{lab.files}/own-{look[0]}"
        words = [STRATUS, "--socket", f"{lab.files}/n0.sock", "config", *look]
        assert CONTROL or subprocess.run(words, stdout=open("/dev/full", "w")).returncode
        done = cli(lab, 0, "config", *act)
        say(said(done)[:200])
        found += [f"`{act[0]}` undid a change that `{look[0]}` had failed to show"] * (not done.returncode)
    return found


run_lab(check, config(), nodes=1, seconds=60)
