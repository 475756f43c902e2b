#!/usr/bin/env python3
"""BIRD has no default table for VPN routes, so a reflector declares one, and usually names it in its channels. `import` fails for that,
although it is the family's only table and all peers share it, which is just what its message says that Stratus does.

Cause: `channel_option` in import/bird/mod.rs bars the file for every table but `master4` and `master6`, since the fix of bug 1274.
Promise: I2.
CONTROL=1 leaves the same table unnamed in the channel."""

from migration import *

CHANNELS = f"ipv4 {{ import all; export all; }}; vpn4 mpls {{ {'table vpntab4;' * (not CONTROL)} import all; export all; }};"
NEW, NOTES = imported(bird("vpn4 table vpntab4;", CHANNELS))
print("ok" if NEW else f"FAIL: `import` refuses a reflector with one table for each family: {NOTES[0]}")
sys.exit(0 if NEW else 1)
