# Bug 967: slow collectors took half of the speaker's budget

**Seen.** A tester of sizes and limits found it. Four collectors had about 30 MB queued each, where 1 MB is promised.

**Cause.** As in [959](bug-959-long-routes-restart-bmp-speakers.md), one item of output had no bound. One lay in TCP, one in the channel, and one waited for that.

**Fix.** The same. The follower also writes no item until the channel has room for it.

**Test.** That of 959, and `bmp_queue_passes_its_share.py`.

**Cost.** None beyond 959's.
