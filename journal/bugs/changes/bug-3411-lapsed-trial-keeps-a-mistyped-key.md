# Bug 3411: a short trial that lapsed kept a mistyped TCP-AO key

**Mended.**

**Who found it.** A tester of the fixes. No release had it.

**How it showed.** Routers asked for the new key and still signed with the old. After the rollback Stratus went on signing with the wrong one, so they stayed locked out.

**The cause.** The fix of [bug 3146](bug-3146-unconfirmed-key-resets-sessions.md) took a session that had not stalled for one that works. An idle one does not stall.

**The fix.** With TCP-AO a key is kept only if the peer signs with it.

**The test.** `lapsed_trial_keeps_a_mistyped_key.py`.

**The cost.** A session that uses the new key in only one direction is reset when the trial lapses.
