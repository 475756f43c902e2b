#!/usr/bin/env python3
"""A policy has 1,000 terms (TERMS) like `_64500(_[0-9]+){0,8}$`: that AS within eight hops of the origin. The file has 84 KB, and nodes have 256 MiB.
It is applied, a peer is disabled, and a node is restarted. No node may pass its budget, or be taken out but for that restart, and no session may end.

CONTROL=1 writes `{0,5}`."""

from asking import *

TERMS = int(os.environ.get("TERMS", 1000))
POLICY = "".join(f"[[policy.any.term]]\nmatch = {{ as_path = '_{10_000 + 37 * n}(_[0-9]+){{0,{5 if CONTROL else 8}}}$' }}\nthen = {{ action = 'reject' }}\n" for n in range(TERMS))


def check(lab):
    peers = [Speaker(f"198.19.0.{n}") for n in range(1, 10)]
    say(said(cli(lab, 0, "config", "apply", edited(lab, lambda it: it + POLICY))))
    time.sleep(3)
    say(lab.memory_mib("VmHWM"), said(cli(lab, 0, "peer", "disable", "198.19.9.9")))
    time.sleep(3)
    peaks = lab.memory_mib("VmHWM")
    say("peak MiB:", peaks, "in use:", lab.memory_mib(), lab.depositions())
    lab.fault("term-restart", 1)
    time.sleep(15)
    whole(lab)
    say("the cluster is whole")
    print(*lab.log("in one step|out of service|session ended|ERROR")[:12], sep="\n")
    complaints = [f"the nodes took {peaks} MiB of their budget of 256"] * (max(peaks) > 256)
    return complaints + [f"{it.address}: {it.ended}" for it in peers if it.ended]


run_lab(check, config(rest="[memory]\nbudget_mib = 256\n"), flags=("--threads", 1), seconds=200)
