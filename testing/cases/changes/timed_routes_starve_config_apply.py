#!/usr/bin/env python3
"""A program adds one blackhole with `--for 10s` every 2 s, beside a table of 1,000,000 prefixes.
An operator meanwhile applies a harmless change of import policy with `--force`, five times if need be.

One should succeed, as `--force` overrides the checks for concurrent edits. But each route and each expiry is a version,
and `apply` swaps against the version from before its preview, so every attempt fails after the whole preview.

With CONTROL=1 no routes are added.
"""

from plant import until
from stress_lib import *
from wiring import CONTROL, main

POLICY = '[policy.mark]\ndefault = "accept"\n[[policy.mark.term]]\nthen.add_community = ["65000:{}"]\n'.format


def check(net):
    os.environ.pop("STRATUS_ALLOW_LOSS")
    rig = Rig(net, CLIENTS('import = "mark"') + POLICY(1), 2048)
    source = rig.connect(client_address(0), counts=True, hold=30)
    source.send(table(1_000_000))
    assert until(source.acknowledged, 60)
    rig.connect(client_address(1), counts=True, hold=30)

    def add_blackholes():
        for n in range(1, 250):
            rig.api("PUT", "/v1/own-routes", {"next_hop": "192.0.2.1"}, prefix=f"100.65.0.{n}/32", for_s=10)
            time.sleep(2)

    CONTROL or background(add_blackholes)
    time.sleep(12)
    for _ in range(5):
        began = time.monotonic()
        status, said = rig.cluster.apply(rig.text(CLIENTS('import = "mark"') + POLICY(2)))
        say(f"exit {status} after {time.monotonic() - began:.1f} s:", said.strip()[-250:])
        if not status:
            return rig.harm()
    assert "is now at version" in said, said
    return ["five forced applies in a row were refused for a conflict"]


main(check, 150)
