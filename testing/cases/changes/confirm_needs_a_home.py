#!/usr/bin/env python3
"""The operator's account has no home that it can write, like the user `stratus` of packaging/Dockerfile, or one on a full disk. It applies a change
with `--confirm-within`, and confirms it. When that is refused it does as the refusal says: `config history`, and `config confirm` again.
Then it applies another change and rolls it back, also after the `--dry-run` that the refusal asks for. Nobody else changes anything, so both must work.

CONTROL=1 gives the account a home."""

from asking import *


def check(lab):
    os.environ.pop("XDG_STATE_HOME", None)
    # Not even root can make a folder below a file.
    os.environ["HOME"] = f"{lab.files}/home" if CONTROL else f"{lab.files}/stratus.toml/home"

    def does(*words):
        done = cli(lab, 0, "config", *words)
        say("config", *words, said(done))
        return not done.returncode

    limited = lambda n: edited(lab, lambda it: it.replace("[group.clients]", f"[group.clients]\nmax_prefixes = {n}"))
    assert does("apply", limited(5000), "--confirm-within", "5s")
    is_confirmed = does("confirm") or does("history") and does("confirm")
    time.sleep(7)
    assert does("apply", limited(5), "--force")
    is_back = does("rollback") or does("rollback", "--dry-run") and does("rollback")
    return ["its own trial cannot be confirmed, and times out"] * (not is_confirmed) + ["its own change cannot be rolled back"] * (not is_back)


run_lab(check, config(), seconds=90)
