#!/usr/bin/env python3
"""The nodes' file names a prefix list, which a job renews with `bgpq4 -j`. One day the list is too long for the budget of 256 MiB, and `config apply`
refuses it. n2 is restarted. It has a saved configuration, and needs only its own entry. `budget_mib` is "the most that a node takes" (docs/configuration.md).

COUNT (4,000,000) is the number of prefixes. CONTROL=1 puts the old list back first."""

from machines import *

MORE = '\n[memory]\nbudget_mib = 256\n[prefix_set.customers]\nfile = "list.json"\n'


def write_list(site, i, count):
    entries = (f'    {{ "prefix": "{16 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0\\/24", "exact": true }}' for n in range(0, 2 * count, 2))
    with open(site.path(i, "list.json"), "w") as file:
        file.write('{ "NN": [\n' + ",\n".join(entries) + "\n] }\n")


def check(site):
    for i in range(3):
        write_list(site, i, 10)
    site.found([0, 1, 2], MORE)
    write_list(site, 2, int(os.environ.get("COUNT", 4_000_000)))
    assert site.tell(2, "config", "apply", site.path(2, "stratus.toml"))[0]
    if os.environ.get("CONTROL"):
        write_list(site, 2, 10)
    site.kill(2)
    site.start(2)
    assert site.settle(2)
    peak = int(re.search(r"VmHWM:\s+(\d+)", proc(site.running[2].pid, "status"))[1]) >> 10
    say(f"n2 took {peak} MiB")
    return [f"n2 took {peak} MiB of 256"] * (peak > 256)


on_site(check)
