# Bug 3154: a route that reaches no router is reported as a success

**Open.**

**Who found it.** A tester of the manual.

**How it showed.** A blackhole that lost to a customer's LOCAL_PREF, and a flowspec rule that no group takes, passed `route add` and `wait` without a warning. A drain of a mistyped address did too, and [now says](../../drain-all-clear.md) that there is no session.

**The cause.** By reading: A route is tried only under `--dry-run`.

**What is left.** No fix has been tried. The proposal: Always say how many peers are sent the route, and fail if none is.

**The test.** `success_that_reaches_no_router.py`, which is expected to fail.
