#!/usr/bin/env python3
"""Nodes with 256 MiB and no routes run a configuration of 5 MB; "an idle node with 256 MiB has room for 6 MiB" (docs/configuration.md).
A script disables thirty peers side by side, through one node. All but one may be refused, but no node may pass its budget.

CONTROL=1 disables the peers one after another."""

from asking import *


def check(lab):
    entries = ",".join(f'"{32 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24"' for n in range(300_000))
    long = lambda text: text + f"\n[prefix_set.registered]\nprefixes = [{entries}]\n"
    assert not cli(lab, 0, "config", "apply", edited(lab, long)).returncode
    time.sleep(3)
    say("peak MiB after the first change:", lab.memory_mib("VmHWM"), lab.memory_mib())
    disable = lambda n: say(said(cli(lab, 0, "peer", "disable", f"198.19.9.{n}")).splitlines()[-1][:150])
    if CONTROL:
        list(map(disable, range(1, 31)))
    else:
        for it in [background(disable, n) for n in range(1, 31)]:
            it.join()
    time.sleep(2)
    peaks = lab.memory_mib("VmHWM")
    say("peak MiB:", peaks, lab.memory_mib(), lab.depositions())
    return [f"a node took {max(peaks)} MiB of its budget of 256"] * (max(peaks) > 256)


run_lab(check, config(rest="[memory]\nbudget_mib = 256\n"), nodes=3, flags=("--threads", 1))
