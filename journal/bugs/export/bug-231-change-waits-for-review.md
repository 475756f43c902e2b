# Bug 231: during a change of import, some plain announcements waited for 9 s

**Who found it.** A tester of changes of the configuration.

**How it showed.** Seven of a bystander's 2,400 announcements took over 2 s (`change_waits_for_review.py`).

**The cause.** What arrives while its shard is read is found by that shard's review. Reviews piled up, the earliest last.

**The fix.** That of [bug 230](../deciding/bug-230-hidden-route-kept-in-a-change.md): there is one review at a time.

**The test.** `no_shard_is_read_while_the_last_awaits_its_review`.

**The cost.** That of bug 230.
