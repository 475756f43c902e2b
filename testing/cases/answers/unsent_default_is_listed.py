#!/usr/bin/env python3
"""`show route --to`, `why` and `show peer` say that the next hop of `default_originate` is sent that route. It has none.

Promise: A6 (the answers match the wire).

CONTROL=1 names another router as the next hop."""

import os
import time

from common import config, wait_for
from families import says
from speakers import V4, Speaker, route, run_lab, settle

EXIT, DEFAULT = "198.19.0.1", route(V4, "0.0.0.0/0")
HOP = "198.19.0.7" if os.environ.get("CONTROL") == "1" else EXIT


def check(lab):
    assert settle(lab)
    router = Speaker(EXIT, [V4])
    assert wait_for(lambda: router.ends_of_rib, 10)
    time.sleep(2)
    listing, peer = says(lab, "show", "route", "--to", EXIT), says(lab, "show", "peer", EXIT)
    print(listing, says(lab, "why", "0.0.0.0/0", EXIT), peer, sep="\n")
    is_listed, is_held = "0.0.0.0/0" in listing, DEFAULT in router.table
    return [f"the default route is listed: {is_listed}; it was sent: {is_held}"] * (is_listed != is_held)


run_lab(check, config(f'default_originate.next_hops = ["{HOP}"]'), seconds=60)
