# Bug 920: a membership that import rejects still brings routes

**Who found it.** A tester of the manual's caveats, who noted that no promise is broken.

**How it showed.** An eBGP partner whose export policy accepted everything got all ten VPNs for a rejected default membership.

**The cause.** Memberships only narrow what export allows, as the manual says.

**The fix.** None, as it is no leak. The partner gets the same routes by not offering RT-constrain at all, so no rule about memberships can keep them from it. Export to eBGP rejects everything by default, and is the only control.

**The test.** `rejected_membership_brings_another_vpn.py` now shows that: three partners ask in three ways, and get exactly what export allows.

**The cost.** None.

**Wrong guesses.** Counting only accepted memberships would take all VPN routes from every eBGP peer that has the default import policy.
