# Bug 1337: the manual's advice did not keep GoBGP from crashing

**Who found it.** A tester of the fixes in the IGP, RPKI and previews.

**How it showed.** As [bug 1255](bug-1255-lost-cluster-crashes-gobgp.md).

**The cause.** The advice to turn graceful restart off for one family had not been tried.

**The fix.** The manual now says to turn it off for the peer.

**The test.** `OURS=1 gobgp_crashes_despite_the_advice.py`.

**The cost.** None.
