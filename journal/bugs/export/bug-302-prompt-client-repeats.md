# Bug 302: an ADD-PATH client that kept up was sent paths again

**Who found it.** A tester of ADD-PATH.

**How it showed.** Two feeds loaded the same prefixes at once, and a client got thousands of a third feed's paths again (`prompt_client_repeats`).

**The cause.** A pass of several chunks left out what changed before its turn, however soon. After that nothing was known of the client's paths to any changed prefix.

**The fix.** For two seconds, a pass gives such a client the entry as it was at the pass's end, from the history (`export/overtaken.rs`). That is what a chunk encoded earlier would have held, so the pass stays
exact. A replaced decision never counts as proven. Repeats remain once 131,072 changes have overtaken one pass, and while export rules change.

**The test.** `a_peer_that_keeps_up_is_sent_no_path_twice_though_changes_overtake_its_pass`.

**The cost.** Up to 6 MB for each young plan, within the plans' budget, in clusters that send several paths. Such a client may be sent a path that was replaced up to two seconds ago, just before its replacement.
