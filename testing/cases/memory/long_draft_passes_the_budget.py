#!/usr/bin/env python3
"""`config apply` refuses a file, as it is too long for the nodes' budget of 256 MiB. The draft stays in n2's file, and n2 is restarted. It has a saved
configuration, and needs only its own entry. `budget_mib` is "the most that a node takes" (docs/configuration.md).

CONTROL=1 puts the old file back first."""

from machines import *

BUDGET = "\n[memory]\nbudget_mib = 256\n"


def check(site):
    site.found([0, 1, 2], BUDGET)
    prefixes = "".join(f'"{16 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24",\n' for n in range(0, 3_000_000, 2))
    draft = site.text(range(3), f"{BUDGET}[prefix_set.customers]\nprefixes = [\n{prefixes}]\n")
    site.install(2, draft)
    assert "budget" in site.tell(2, "config", "apply", site.path(2, "stratus.toml"))[1]
    if os.environ.get("CONTROL"):
        site.install(2, site.text(range(3), BUDGET))
    site.kill(2)
    site.start(2)
    assert site.settle(2)
    time.sleep(5)
    status = proc(site.running[2].pid, "status")
    peak, now = (int(re.search(it + r":\s+(\d+)", status)[1]) >> 10 for it in ("VmHWM", "VmRSS"))
    say(f"the draft has {len(draft) >> 20} MiB; n2 took {peak} MiB, and now has {now}")
    site.tell(2, "show", "cluster")
    return [f"n2 took {peak} MiB of 256"] * (peak > 256)


on_site(check)
