# Bug 3105: the first `apply` after an upgrade let up peers that 0.2.0 had disabled

**Mended.** A tester of upkeep found it.

**How it showed.** Of 24 peers that were disabled under 4833e38c, the three oldest got sessions at step 9 of the upgrade.

**The cause.** That release did not record who had disabled a peer, and the answer was guessed from the comments of the 20 versions that are kept.

**The fix.** The guess is deleted. Without a record every disabled peer is held, unless the cluster has never been changed. A hand-over writes that down.

**The tests.** `bug_3105_…` in `control/src/orders/search.rs`, and the case `upgrade_lets_disabled_peers_up`.

**The cost.** A peer that a file disabled under 0.2.0 needs `peer enable`, as `apply` says. What 0.3.0 has already guessed cannot be put right.
