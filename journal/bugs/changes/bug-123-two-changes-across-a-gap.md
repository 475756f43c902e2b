# Bug 123: two changes of export policy have a stalled client closed

**How it shows.** The budget is 256 MiB, and tombstones are [swept](../memory/bug-22-stalled-client-closes-source.md). A client stops reading in its first table. After 55 s the export policy changes, the client reads a little, and the policy changes again.
When it reads on, it gets a Cease for "out of resources" (`two_changes_across_a_gap`). No node fails, and no slow reader had been given up. With one change it goes on. That breaks P6, and `diff` named no session (P7). `sleepers` first met it.

**Cause.** Each change gives up a pass, and `TableCursor::adopt` joins the ends of both into the one span `sent_ahead`. That span covers the gap between them, so the cursor is refused.

**Fix.** The cursor keeps the end of each pass that was given up, apart from the others.

**Test.** `passes_on_both_sides_of_a_gap_may_be_given_up`.

**Cost.** The form of a cursor changes. Beyond 32 passes that are given up in a row, the two closest are joined as before.

**A second reader** reran the case, and saw the test fail with one span. Deferred withdrawals joined spans in the same way: [bug 133](../export/bug-133-deferred-across-a-gap.md).
