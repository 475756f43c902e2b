# Bug 3323: five valid routes reset ExaBGP despite `software`

**Open.**

**Who found it.** A tester of connectors.

**How it showed.** Two are plain unicast routes from an eBGP peer, with unusual extended communities.

**The cause.** By reading: `policy/defects.rs` lists none of them.

**What is left.** No fix has been tried. The proposal: Derive that table from generated routes.

**The test.** `valid_routes_reset_exabgp_despite_software.py`, which is expected to fail.
