# Bug 84: enough small floods could keep a takeover waiting for room in the feed

**How it showed.** By reading, in a search for waits like those of bugs [9](../sessions/bug-09-second-connection.md) and [10](../sessions/bug-10-endless-replay.md). A test then showed that a takeover and a barrier never end while the
feed stays full. We have not made real peers keep it so. By our arithmetic that takes some hundreds, whose routes are slow to import.

**Cause.** A session with under 8 KiB unconfirmed parses on while the feed is full, so that a flood does not stop it. Enough such sessions keep the feed full by themselves.
A new owner's refeed, a shard's read, a sweep of stale routes and a message of over 8 KiB all wait for room, and withdraw barriers wait for those.

**Fix.** If a group of sessions has had no room for a whole checkpoint, it gets 4 MiB more. They are only for work that has an end, and for input that a barrier waits for. The next checkpoint ends
only when they have left the feed. A group that has no room takes checkpoints for this even if it has parsed nothing.

**Test.** `no_takeover_and_no_barrier_waits_for_room_in_a_feed_that_stays_full`, in `node/src/sessions/slot/tests.rs`, failed before the fix.

**Cost.** In such a flood a channel can hold 4 MiB more for each group, and other peers' changes wait behind that.

**A wrong guess.** That the small sessions could simply wait while a takeover does. That would stop every bystander during an ordinary failover.

**A second reader** only read this fix, and found no hole.
