# Bug 991: going back revived the IGP costs of the first hand-over

**Who found it.** A tester of the manual's caveats.

**How it showed.** While the BGP-LS feed was absent, going back succeeded, and clients were sent the farther exit.

**The cause.** The released cluster kept its costs, and the command asked only whether it had any.

**The fix.** A silent cluster's costs count only while they follow BGP-LS.

**The test.** The case `going_back_revives_old_igp_costs`.

**The cost.** Going back waits for the feed, as a first hand-over already did. To carry the costs would spare both that wait.
