# Bug 3123: a token's dry runs had its own revocation refused

**Mended.** A tester of access found it.

**How it showed.** With 120 dry runs open at each node, `token remove` failed everywhere after 60 s, with "too many other changes came first".

**The cause.** All requests of a node stood in one queue.

**The fix.** Revocations and `peer disable` have [lanes of their own](../../turns-of-writers.md), and in every lane a token has one request ahead of another's.

**The tests.** `bug_3123_…` in `api/tests/tokens.rs`, the test of floods in `control/src/writers.rs`, and the case `busy_token_cannot_be_revoked`.

**The cost.** A node may hold a dry run's configuration beside that of a `peer disable`, as it does when the command goes to another node.
