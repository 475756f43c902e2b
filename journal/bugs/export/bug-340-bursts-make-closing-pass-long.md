# Bug 340: after churn in bursts, a slow client was still wrong 30 s after input went quiet

**Who found it.** A tester of the fix of bug 234.

**How it showed.** A client that reads the table in 6 s was right only 37 s after the fifth burst (`bursts_make_closing_pass_long`). One that takes 14 s was right after 31 s, with bursts 10 s apart. P3 allows 30 s.

**The cause.** A closing pass that was left lost its progress. So that one could ever end, the lull that ends it doubled each time, without a bound.

**The fix.** The cursor remembers how far closing passes have come, and the next goes on from there (`export/closing.rs`). So the lull stays at 2 s, and has no timers: the table says whether it has changed lately.
A lull ends a closing pass only where it comes to the end of a stretch of 8 shards, so each makes progress. The two clients are now right after 11 s, and 19 to 24 s.

**The test.** `no_number_of_bursts_keeps_a_peer_in_a_closing_pass_once_all_is_quiet`. `churn_in_bursts_does_not_keep_every_closing_pass_from_its_end` still guards the other side.

**Tests that changed.** That test and `once_the_churn_ends_…` now trim the table each second, as a node does, since that is how it tells a lull. The model makes lulls in the same way, where it used to call `relieve`.
At a marker that follows a pass in parts, the judge allows a route to be as old as the first part. For all other markers it is unchanged.

**The cost.** Bursts with complete silence between them can have a closing pass taken in 32 parts, or more with crowded shards, with an ordinary pass after each. With doubling that was some five attempts, the last of them whole. Once the input is quiet,
a client can still be sent one stretch that is badly packed. The cursor has three more fields (protocol 8).

**Wrong guesses.** A cap on the lull alone. Bursts further apart than the cap would then starve a route for ever, which is bug 234.
That a refresh could begin between two parts, and have them begin again. A tester's clients asked for one every 30 s, and never got its end (`refreshes_undo_closing_passes`).
It now waits for the last part: `a_peer_that_keeps_asking_for_refreshes_under_bursts_has_them_end`.
That a stretch is always short. With 60,000 routes in one shard, a tester's clients were wrong for over 50 s (`closing_pass_stays_in_a_crowded_shard`).
In a shard that takes more than two chunks, each is now a stretch: `a_lull_ends_a_closing_pass_inside_a_crowded_shard`.
