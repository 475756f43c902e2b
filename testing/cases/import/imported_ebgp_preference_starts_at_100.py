#!/usr/bin/env python3
"""In FRR 8.4's inbound map, a route from eBGP has LOCAL_PREF 0, and in Stratus's 100. So `set local-preference +10` makes a backup
there and the best path here, and `match local-preference 100` holds only here. `import` copies both, and lists no line.

Promises: I2, I3.
CONTROL=1: `set local-preference 10`."""

from migration import *

MAP = f"route-map IN permit 10\n set local-preference {'10' if CONTROL else '+10'}\nexit"
TEXT = frr(f"  neighbor {X} route-map IN in", MAP)
NEW, NOTES = imported(TEXT)
if NEW is None or any("local-preference" in it for it in NOTES):
    print("ok: `import` says", *NOTES)
    sys.exit(0)
run(lambda lab: differences(lab, TEXT, [(X, "16.0.0.0/24", {}), (Y, "16.0.0.0/24", {})], [B]), NEW, seconds=90)
