# Bug 1029: `show route --to` lists AIGP for an eBGP peer

**Found** by a tester of the commands' answers.

**Seen.** The listing had an attribute that was not on the wire.

**Cause and fix** are those of [bug 1101](bug-1101-aigp-change-repeats-routes.md).

**Test.** That bug's, and `aigp_is_listed_for_an_ebgp_peer.py`.
