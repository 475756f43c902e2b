# Bug 3121: a silent cluster confirmed a revocation that reached nothing

**Mended.**

**Who found it.** A tester of upkeep.

**How it showed.** `token remove` at the released cluster, which has the default socket, printed "Revoked". The token still controlled the router. Tokens that were added during the pause were confirmed and lost.

**The cause.** A silent cluster refused a change only if the text outside `[cluster]` and `[[node]]` differed. Tokens are in the history, and change no text.

**The fix.** It accepts a change only if that changes the text, and only there. The release raises the version, so a change that was on its way is judged again.

**The test.** `a_silent_cluster_neither_changes_nor_trusts_named_tokens`, and `silent_cluster_confirms_a_revocation.py`.

**The cost.** None.
