# Bug 344: when all peers reconnected at once, the tables took up to 48 s

**Who found it.** The outside checker, in `split-fabric` at Kestrel's size.

**How it showed.** After a partition that outlasted the hold time, 1,260 peers were right only after 48.5 s. P3 allows 30 s, and c5913ee took 15.5 s. With 460 peers on four cores it was 43 s.

**The cause.** Clients that connect during a load all fall behind, so since the fix of bug 234 all took a closing pass. The pass after that spares what was sent early, and was encoded for each session alone.
Each node encoded half a table for each of its 80 clients.

**The fix.** That pass is named by a hash of the session's notes, and is cached like any other. Sessions that took the same chunks have the same notes. A lull ends their closing passes at the same few places, and none begins in a lull
unless an ordinary pass has been tried ([bug 340](bug-340-bursts-make-closing-pass-long.md)).

The two phases of `split-fabric` in which peers reconnect, run without the others, now take 11.7 to 12.5 s and 12.5 to 16.7 s on 24 cores. With c5913ee they take 12.6 to 14.9 s and 14.2 to 18.5 s (three runs each, in turn).

**The test.** `peers_that_have_shared_a_closing_pass_share_the_next_one_too`, and the case `slow_clients_are_encoded_alone`.

**The cost.** Chunks of a pass that nobody shares now stay in the cache until others displace them. Sessions that have settled deferred routes at different moments still have different notes.

**Wrong guesses.** That closing passes packed badly. There were only 5% more UPDATEs.
