# Bug 742: stalled clients were closed on a budget that carried them in 0.1

Mended. In `drain_closes_slow_readers.py` four nodes have 256 MiB, and routes take 45% of their share. Clients, each with an export policy of its own, connect 20 ms apart, and stop reading in their first table.

| program | clients | closed |
| --- | --- | --- |
| f675947c | 260 | 0 |
| ff4447b3 | 260 | 173, 20 |
| | 210 | 105, 60 |
| | 170 | 108, 0 |

The limit for unread output is the same as before: here 32 MiB, of which f675947c used 25.

**The cause.** A log of every offer showed that clients kept up to 480 KB, where [bug 483's fix](../export/bug-483-slow-readers-share-no-chunks.md) meant them to keep their share of 128 KiB. Three things added up.

1. A receive buffer takes the first 100 to 190 KB at once. That counted as quick reading, so the next offer was twice as long.
2. An offer took steps until it had reached its size, and so passed it by up to a whole step.
3. A session asks when 32 KiB are still unsent. Those keep their whole chunk, so it holds the end of one offer beside the next.

**A wrong guess** was a passing peak. The cost is fixed, but where steps are cut differs from run to run, and is the same for all clients of one run.

**The fix.** An offer grows only by what the peer has taken beyond 256 KiB. No further step is taken if one like an earlier one would pass the size. The share has room for two offers. The limit is unchanged.

| change | most output on a node, MiB | runs that closed clients |
| --- | --- | --- |
| none | 54 in the run that was read | 2 of 2 |
| only 2 | 42 | 1 of 1 |
| only 1: the size is all that was taken, and 32 KiB | 33 | 1 of 1 |
| both | 22 to 42 | 1 of 5 |
| 2, and the size is all that was taken | 17 to 33 | 1 of 5 |
| 2, and half of that | 18 to 34 | 1 of 4 |
| the same with 3 | 11 to 29 | 0 of 6 |
| **the fix** | 9 to 23 | 0 of 5 |

**The cost.** Where a session's share is small, the first 256 KiB of a table go in short offers, which takes about six more trips through the journal.
By the sizes, nothing changes where the share is 1 MiB, as with 400 sessions on a node with a budget of 12 GiB. These are medians of 15 lone joins on the least budget, in turns, on four cores of a busy machine:

| table | before, ms | after, ms |
| --- | --- | --- |
| 19,500 long routes of one origin | 386, 325, 477, 362, 368, 346, 301 | 362, 439, 499, 395, 357, 358, 344 |
| 300,000 ordinary routes | 238, 134, 99, 141 | 177, 153, 120, 143 |

So such a join takes about 20 ms longer. 25 joins together took 3.3 s before and 3.7 s after with the first table, in which each short step reads the one large page, and differed only by noise with the second.

**What is left.** A peer with a larger buffer, or one that read quickly before it stalled, still keeps long offers, and can be closed for them.

**Tests.** `peers_that_only_fill_their_receive_buffers_keep_no_more_than_the_budget_has_for_them`, `a_slow_peer_is_not_given_a_second_step_for_which_only_a_little_room_is_left`, and the case, unchanged and again listed under [bug 393](bug-393-drain-closes-slow-readers.md).
The test of a fast reader's sizes now expects the doubling after those 256 KiB. Both cases of bug 483 pass.
