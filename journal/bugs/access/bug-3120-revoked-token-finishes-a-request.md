# Bug 3120: a revoked token finished a request that it had begun

**Mended.** A tester of access found it.

**How it showed.** The headers came before `token remove`, and the body 20 s after it. The revoked token made a new admin token.

**The cause.** A token was checked once, at the headers.

**The fix.** A change checks its token's hash against the version that it replaces. A revocation makes a new version, so the log takes no change of that token after it. The name would not do, as it can be used again.

**The tests.** `bug_3120_…` in `api/tests/tokens.rs`, and the case `revoked_token_finishes_a_request`.

**The cost.** None.
