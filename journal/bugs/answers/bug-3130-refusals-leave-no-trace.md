# Bug 3130: a request that is refused for its token's role leaves no trace

**Open.**

**Who found it.** A tester of access.

**How it showed.** A valid token's refused `cluster stop --force` was in neither the audit trail nor a log.

**The cause.** By reading: The audit layer lies inside the guard.

**What is left.** No fix has been tried. The proposal: Record the refusals of valid tokens, at a limited rate.

**The test.** `refused_requests_leave_no_trace.py`, which is expected to fail.
