#!/usr/bin/env python3
"""FRR takes abbreviated words in its file. `import` bars most, but takes any word for a filter's direction: `prefix-list FEW i` vanishes with no line
listed, and routes leak. With HOW=limit, `maximum-prefix 1 warning force`, at which FRR only warns, becomes a limit that ends the session.

Promises: I2, I3.
Cause: `statement` (migrate/src/import/frr/mod.rs) does not check `direction`, and looks only for the whole word `warning-only`.
CONTROL=1: the words are written out."""

from migration import *

WORDS = f"maximum-prefix 1 warning{'-only' * CONTROL} force" if os.environ.get("HOW") == "limit" else f"prefix-list FEW i{'n' * CONTROL}"
TEXT = frr(f"  neighbor {X} {WORDS}", "ip prefix-list FEW seq 5 permit 16.0.0.0/24")
judge(TEXT, [(X, "16.0.0.0/24", {}), (X, "17.0.0.0/24", {})], [B])
