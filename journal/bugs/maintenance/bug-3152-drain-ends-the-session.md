# Bug 3152: a drain ended the drained session, and gave the all-clear

**Mended.**

**Who found it.** A tester who worked as a user with real routers.

**How it showed.** FRR and BIRD were sent all routes with a LOCAL_PREF of 0, announced 5,000 hidden backups, passed `max_prefixes` and were held down. Their sole routes were then in no table, so none was listed.

**The cause.** Nothing considered what a drain makes routers announce, or whether the session had lasted.

**The fix.** Each route whose LOCAL_PREF falls counts as one that its receiver may announce. If that could take an iBGP peer, drained or not, past a limit, the drain is refused and names them, unless it has `--force`. At the end it fails if the drained session is another or gone, or some peer has been held down. Without a session it gives no list.

**The test.** `bug_3152_*` in the API's tests, and the case `drain_ends_the_drained_session.py`.

**The cost.** The bound is the worst case, so a peer with a tight limit and no backups needs `--force`. eBGP peers are sent no LOCAL_PREF, and are not counted (bug 3420).

**What was not chosen.** Lifting the limit during a drain only moves the reset to `undrain`, when the peer still has its backups announced, and lets a leak through meanwhile. Sending the peer untagged routes would give up half of RFC 8326.
