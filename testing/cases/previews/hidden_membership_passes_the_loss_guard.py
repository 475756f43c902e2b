#!/usr/bin/env python3
"""The preview does not rank memberships as export does, so the loss guard lets a peer lose all of them.

Two PEs send the same 20 memberships. A core reflector's export policy rejects the paths of the first PE, which are the
best, so it is sent those of the second. A slip makes the policy reject those too. `config diff` says "No route
changes", an unforced `apply` succeeds, and the core is no longer asked for any VPN route.

Promises: C10, C9.
CONTROL=1 begins with the second PE's paths rejected, and the same change is refused."""

from answers import *

HIDDEN = f'["198.19.0.{2 if CONTROL else 1}"]'
REST = f"""[policy.to_core]
default = "accept"
term = [{{ match.peer = {HIDDEN}, then.action = "reject" }}]
[[peer]]
address = "198.19.0.9"
group = "clients"
rt_constrain.send = "memberships"
export = "to_core"
"""


def check(lab):
    core = Router("198.19.0.9", [VPN, RTC])
    for n in 1, 2:
        Router(f"198.19.0.{n}", [VPN, RTC]).announce(RTC, b"".join(map(membership, range(1, 21))))
    assert until(lambda: fetch(lab, 0, "/v1/summary")["paths"] == 40, 20)
    until(lambda: len(core.held(RTC)) == 20, 5)
    time.sleep(2)
    had = len(core.held(RTC))
    file = replaced(lab, HIDDEN, '["198.19.0.1", "198.19.0.2"]')
    for verb in "diff", "apply":
        tell(lab, "config", verb, file)
    time.sleep(2)
    assert not core.ended
    lost = had - len(core.held(RTC))
    return [f"an unforced apply has cost a peer {lost} of its {had} memberships"] * (lost > 0)


run_lab(check, config(offer(VPN, RTC), rest=REST), seconds=90)
