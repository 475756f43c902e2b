# Bug 3150: a queued KEEPALIVE makes `why` say `not-yet-sent`

**Open.**

**Who found it.** A tester of the record against the promises.

**How it showed.** Up to 0.5% of the answers about an idle client were wrong.

**The cause.** By reading: Any waiting byte counts as an undelivered route.

**What is left.** No fix has been tried. The proposal: Judge by the route's view, and the offset of the last UPDATE.

**The test.** `why_says_not_yet_sent_for_a_keepalive.py`, which is expected to fail.
