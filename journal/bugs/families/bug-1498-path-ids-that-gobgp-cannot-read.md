# Bug 1498: GoBGP cannot read path ids in VPLS, SR policy or BGP-LS

Open.

**Who found it.** A tester of clients and migration.

**How it showed.** In a group with `add_path.send`, GoBGP 3.10 crashed when a VPLS block changed, and took no SR policy and no BGP-LS route (`path_ids_in_vpls_crash_gobgp.py`).

**The cause.** GoBGP offers to receive path ids in these families, and cannot read them. Stratus sends nothing wrong.

**Why the default stays.** It could leave these families out, as it does flowspec since [bug 1071](bug-1071-path-ids-in-flowspec.md). But a conforming router would then lose its further paths from its next session on, under a file that follows 0.2.0's manual.
It would also lose the route if export policy hides the best path, and a multihomed VPLS site with one route distinguisher needs both paths to elect a forwarder. GoBGP needs ADD-PATH turned on to be affected, and `add_path.families` avoids it.

**One key.** [`software = "gobgp-3.10"`](../../peer-software.md) leaves these families out of ADD-PATH (the same case with `REMEDY=software`).
