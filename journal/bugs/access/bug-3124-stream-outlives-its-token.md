# Bug 3124: a revoked token's stream goes on at a node that is cut off

**Open.**

**Who found it.** A tester of access.

**How it showed.** `events --follow` was still open 20 s after the revocation.

**The cause.** By reading: An open answer is checked against what the node last knew.

**What is left.** No fix has been tried. The proposal: End a named token's stream once the node has had no majority for some seconds.

**The test.** `stream_outlives_its_token.py`, which is expected to fail.
