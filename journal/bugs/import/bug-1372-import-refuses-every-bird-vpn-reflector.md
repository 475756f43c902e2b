# Bug 1372: `import` refused every BIRD reflector of VPN routes

**Who found it.** A tester of the fixes to upgrades, recovery and `import`.

**How it showed.** A channel named its family's only table.

**The cause.** The fix of bug 1274 barred any table but the two defaults, and only unicast has defaults.

**The fix.** Another family may have one table.

**The test.** `import_refuses_every_bird_vpn_reflector.py`.

**The cost.** Harmless lines that the lists lack still bar the file, such as FRR's `warning-only`.
