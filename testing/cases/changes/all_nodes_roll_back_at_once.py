#!/usr/bin/env python3
"""Sixteen idle nodes with 256 MiB run a configuration of 6 MB; "an idle node with 256 MiB has room for 6 MiB" (docs/configuration.md). A small change is applied
with `--confirm-within`, and not confirmed. The leader's main thread hangs, as in bug 320. No node may pass its budget.

CONTROL=1 has the operator roll back through a follower, instead of the timers."""

from asking import *

NODES = 16


def check(lab):
    entries = ",".join(f'"{32 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24"' for n in range(355_000))
    long = lambda text: text + f"\n[prefix_set.registered]\nprefixes = [{entries}]\n"
    limited = lambda text: long(text.replace("[group.clients]", "[group.clients]\nmax_prefixes = 5"))
    assert not cli(lab, 0, "config", "apply", edited(lab, long)).returncode
    time.sleep(2)
    leader = number(fetch(lab, 0, "/v1/cluster")["leader"])
    assert not cli(lab, leader, "config", "apply", edited(lab, limited), "--confirm-within", "5m" if CONTROL else "8s").returncode
    time.sleep(4)
    say("peak MiB before the rollback:", lab.memory_mib("VmHWM"), lab.depositions())
    freeze(int(lab.pids()[leader]))
    follower = (leader + 1) % NODES
    if CONTROL:
        say(said(cli(lab, follower, "config", "rollback")))
    assert until(lambda: "rolled back" in str(fetch(lab, follower, "/v1/config/history")), 60, 0.5)
    time.sleep(8)
    peaks = lab.memory_mib("VmHWM")
    say("peak MiB:", peaks)
    return [f"{sum(it > 256 for it in peaks)} nodes passed their budget of 256 MiB"] * (max(peaks) > 256)


run_lab(check, config(rest="[memory]\nbudget_mib = 256\n"), nodes=NODES, flags=("--threads", 1), seconds=150)
