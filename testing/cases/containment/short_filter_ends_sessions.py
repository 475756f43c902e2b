#!/usr/bin/env python3
"""An import policy with 3,000 terms (TERMS) like `_64500(_[0-9]+){0,8}$`, that AS within eight hops of the origin, is applied to three nodes without routes.
The file has 250 KB. It may be refused, but no node may be taken out, and no session end.

CONTROL=1 writes `{0,5}`."""

from asking import *

TERMS = int(os.environ.get("TERMS", 3000))
POLICY = "".join(f"[[policy.any.term]]\nmatch = {{ as_path = '_{10_000 + 37 * n}(_[0-9]+){{0,{5 if CONTROL else 8}}}$' }}\nthen = {{ action = 'reject' }}\n" for n in range(TERMS))


def check(lab):
    peers = [Speaker(f"198.19.0.{n}") for n in range(1, 10)]
    say(said(cli(lab, 0, "config", "apply", edited(lab, lambda it: it + POLICY)))[-200:])
    time.sleep(18)
    say("peak MiB:", lab.memory_mib("VmHWM"), "longest silence:", max(it.longest_silence for it in peers))
    print(*lab.log("in one step for [48]|out of service|ERROR")[:8], sep="\n")
    deposed, lost = len(lab.depositions()), [it.ended for it in peers if it.ended]
    return [f"{deposed} times a node was taken out of service"] * bool(deposed) + [f"{len(lost)} of 9 sessions ended: {set(lost)}"] * bool(lost)


run_lab(check, config(), nodes=int(os.environ.get("NODES", 3)), flags=("--threads", 1), seconds=150)
