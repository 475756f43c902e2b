#!/usr/bin/env python3
"""A configuration of 6 MiB is applied to nodes with a budget of 256 MiB, then edited by a command, and then replaced.
That fits, so none of it may be refused, and no node may pass its budget. The argument is the number of nodes.
"""

from common import *


def check(lab):
    complaints, draft = [], f"{lab.files}/draft.toml"
    for first in 20, None, 60:
        words = "peer", "disable", "198.19.0.9"
        if first:
            entries = ",\n".join(f'"{first + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24"' for n in range(350_000))
            open(draft, "w").write(open(f"{lab.files}/stratus.toml").read() + f"\n[prefix_set.long]\nprefixes = [{entries}]\n")
            words = "config", "apply", "--force", draft
        done = lab.on(0, STRATUS, *words)
        complaints += [f"`{' '.join(words[:2])}` was refused: {done.stderr.strip()}"] * bool(done.returncode)
        time.sleep(6)
        print("peak MiB:", peaks := lab.memory_mib("VmHWM"))
    return complaints + [f"nodes held {peaks} MiB of their 256"] * (max(peaks) > 256)


run(check, config(rest="[memory]\nbudget_mib = 256\n"), nodes=int((sys.argv[1:] or [3])[0]))
