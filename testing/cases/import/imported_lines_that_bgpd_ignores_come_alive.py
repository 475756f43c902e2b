#!/usr/bin/env python3
"""FRR 8.4's bgpd runs without some lines of its file: `match ip address prefix-len`, which only zebra has, `match metric 0`,
a bare `continue`, a `goto` that leads back, and a `ge` below the prefix's length. `import` translates them and lists no line,
so Stratus accepts other routes than FRR. The argument names one of ROWS.

Promises: I2, I3.
Cause: the FRR reader accepts more than bgpd does.
CONTROL=1 leaves the line out."""

from migration import *

ROWS = {
    "prefix-len": ("route-map IN deny 10\n{}\nexit\nroute-map IN permit 20\nexit", " match ip address prefix-len 32"),
    "metric": ("route-map IN deny 10\n{}\nexit\nroute-map IN permit 20\nexit", " match metric 0"),
    "continue": ("route-map IN permit 10\n{}\nexit\nroute-map IN deny 20\nexit", " continue"),
    "goto": ("route-map IN permit 10\n{}\nexit\nroute-map IN deny 20\nexit", " on-match goto 5"),
    "ge": ("{}\nroute-map IN permit 10\n match ip address prefix-list P\nexit", "ip prefix-list P seq 5 permit 16.0.0.0/16 ge 8"),
}
form, line = ROWS[sys.argv[1] if sys.argv[1:] else "prefix-len"]
judge(frr(f"  neighbor {X} route-map IN in", form.format("" if CONTROL else line)), [(X, "16.0.0.0/24", {"med": 5}), (A, "17.0.0.0/24", {})], [B])
