# Bug 3122: a revoked token kept its rights on a silent cluster

**Mended.**

**Who found it.** A tester of upkeep.

**How it showed.** After its revocation at the cluster that spoke, a token read the audit trail of the released one or of a shadow, and stopped it.

**The cause.** A silent cluster took its own copy of the tokens for current.

**The fix.** Like a node without a majority, it takes a named token only for `/metrics`.

**The test.** The test of [bug 3121](bug-3121-silent-cluster-confirms-a-revocation.md), and `silent_cluster_takes_a_revoked_token.py`.

**The cost.** A program that looks at a silent cluster needs `reader.token`, `admin.token` or the Unix socket.
