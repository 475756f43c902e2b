# Bug 3103: a file ended a drain and a blackhole that commands had confirmed

**Mended.** A tester of daily operations found it.

**How it showed.** A file had both entries. Another operator ran `peer drain` and `route add` for the same, and the next file without them ended both.

**The cause.** A command that left the text as it was recorded nothing. Only `peer disable` had an exception.

**The fix.** One question, `must_record`, serves all commands. It found two more of the kind: `peer add` over a file's equal entry, and a repeated order that the first author's rollback would have ended. See [the model](../../one-model-of-orders.md).

**The tests.** `orders::search` in `control`, `bug_3103_…` in `api/tests/authors.rs`, and the case `file_ends_a_repeated_order`.

**A wrong guess.** At first `peer add` made a version again after every file. The case `peers_come_and_go` showed that a repeat must stay no change. So a file that has seen an added peer may still remove it.

**The cost.** Such a command makes one version, whose text is unchanged.
