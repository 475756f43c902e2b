# Bug 497: peers that grow get lagging bystanders shed and closed

**Open in part.** Exact views brought it.

**Seen.** In the audit's `attacks: grow without end` and `all-at-once: growth`, with a budget of 320 MiB, while other work took most of the nodes' cores. In one run of the second, 208 sessions got a Cease because their routes had been forgotten,
156 were sent needless UPDATEs, a node took 331 MiB, and twice the cluster did not settle within a minute of a restart. With priority for the nodes, the first passed, with 304 MiB against 287 for 0.1.0.
**The second failed in the same way with priority too,** on four cores: 113 such Ceases and 329 MiB, and one peer still held withdrawn routes after 30 s (P3). So it may not take starvation. 0.1.0 was not run beside it.

**Cause,** by reading. Withdrawn routes are charged to nobody. A grower that is closed leaves rows which every lagging view pins, and returns with fresh prefixes. Once old values pass their budget, the oldest views are given up, whoever caused them.
In both runs the first sign came before any Cease: a node that restarted during the attack did not get its copies for over a minute. Why was not examined, nor was the failure of P3. A joiner asks again for a piece whose keys have moved since, and under such churn that may go on.

**What was tried,** with `all-at-once: growth` on a busy 32-core machine, mostly two runs side by side. Each figure is one run.

| | attackers closed | bystanders' sessions | peak of 320 MiB | the restarted node |
| --- | --- | --- | --- | --- |
| f675947c, which fails for repeats alone (456) | 26 | kept | 280 | caught up |
| exact views | 259, 210 | lost | 393, 368 | over a minute in one |
| a range is closed for 30 s after four evictions | 24, 27 | some lost | 316, 314 | caught up |
| and prompt readers are never shed | 26 | kept | 349 | caught up |
| or only an eighth of the budget beyond the share | 27, 26 | some lost | 362, 352 | caught up |
| **or only half of the budget beyond it** | 23, 25 | kept | 409, 350 | over a minute in both |

The first remedy restores what went with the tombstones: without it each evicted peer was replaced at once by another address. The last row is what the code does. It puts the sessions, which are P1,
before the budget, and unlike the fourth it still has a bound. None of them passes the audit. The joiner that does not catch up is the next thing to examine, as the attack lasts until it does.

**What traces then showed.** Each figure is one run of five nodes and all peers on four cores.

- The guess about the joiner was wrong: of 2,400 pieces, one came too late. It fetched one range in each round trip of 40 ms, from one owner at a time, also ranges that their sessions had long left.
  Pieces were cut to 8 KiB, as a starved processor looks like a slow NIC.
- Old values took 90 to 119 MiB, nearly all for clients that read promptly and were a minute behind, because the processors were full. Under 8 MiB of that were decisions. The rest were 1.8 million undo entries
  and 555,000 rows of the evicted peers' routes. The next growers then filled the share for routes again.

| | bystanders | peak of 320 MiB | restarted nodes that took over a minute |
| --- | --- | --- | --- |
| before | kept | 356 | both |
| one quota for all sources' replaced decisions | 496 and 2,236 repeats | 354, 356 | one or both |
| views over 10 s old count as stalled once the room is full | five closed, 208 repeats | 332 | one |
| **a range that was lately closed may not grow while old values fill their room** | kept | 292 | both |
| **and pieces follow only their own link's credit** | kept | 294 | one, by a few seconds |
| and a page whose routes are mostly newer than the view is sent whole | kept | 298 | one |

In all rows but the first, a question names 32 ranges, owners are asked side by side, and ranges that no session holds are dropped. The last row was a wrong guess: a joiner fetched 130 MB with it and without,
so the bytes are what lagging clients hold, and not the list of what they lack. It also failed four tests, and was dropped.

That rule for ranges (*probation*) did nothing against peers that connect, send and reset, as none of them is evicted. They took a node to 368 to 437 MiB.

**Backpressure in its place.** Pacing does not wait for sessions that have fallen behind, and each new session brings its own credit. So nothing tied the floods to the readers.
Now a node whose prompt readers' old values fill their room answers no marker, and closes the range from which most peers have departed. Probation is deleted.
The nodes and peers had eight cores of a busy machine.

| attack | peak of 320 MiB, before | after | both nodes restarted within, before | after |
| --- | --- | --- | --- | --- |
| connect, send and reset | 394, 368 | 276 | 73, 46 s | 36, 40 s |
| growth | 300, 306 | 307, 317 | 155, 116 s | 56, 76 s |

At first the oldest views were shed once floods had waited for 20 s. On four starved cores that closed five bystanders, while crawling clients could hold up an honest feed.
Time cannot tell whose fault a lag is, but TCP can: a peer whose own window is nearly always full is shed when memory overflows, and only the others are waited for.

A joiner still took up to a minute to fetch those values. So while slots have joiners, floods wait from a quarter of the room on. And markers are answered once a second, so that a long stop cannot use up the credit of ordinary churn.
With both, the two attacks peaked at 243 and 285 MiB, and were over after 31 and 50 s (one run each, with priority on a very busy machine).

**Left.** A joiner fetches up to a table for each client that lags with views of its own. A trace also showed that a lagging session takes one step for each trip through the journal,
even while the encoder is idle: 42% of those offers were under 20 KB.
With postponed floods, and a load average of 120 to 180 on 32 cores, growth took a node to 346 and 366 MiB, and the cluster did not settle within a minute.

**A trace of 0.2** (36f4078c). Five nodes and the audit had four cores of a machine with a load average of 90 to 190. The audit and its packet flood took 1.1 of them, and each node about half of one.
A node's routing thread waited for a core at least as long as it ran.

| | from the first restart to the end of the attack | settled within the audit's minute | peak of 320 MiB |
| --- | --- | --- | --- |
| as it is | 46, 55, 70 s | two of three | 270, 281, 283 |
| with the trace | about 85 and 100 s | no | 312, 327 |
| and the joiner looks each row up once, with overlapping cache misses | 96 s | no | 288 |
| that, and stopped floods get credit every 4 s | 133 s | no, and honest input was held up, so P3 failed | 325 |
| that lookup, and pieces of up to 1 MiB | 80 s | no | 304 |

None of these runs had a repeat, or ended a bystander's session. No remedy is kept; [`long-pieces.patch`](../../../experiments/long-pieces.patch) has the last row.

- **The joiner fetches 150 to 200 MB for 35 to 60 MiB of old values.** Each of about ten lagging clients has hundreds of views of its own, and each view is sent as its difference from the present.
  A donor gives 2 to 3 MB/s. Longer pieces only lengthened the round trip, from about 110 ms to as much as 450.
- **The clients do not catch up while floods are stopped.** Each was sent only about 300 KB/s, so their views stayed.
- **The node begins late.** It got its first copy 15 to 25 s after its start. By reading, it lacks the rules of a change that it missed, and stays out of service until all shards have left them.
- **Routes grow into the room that old values still take.** A sweep's credit does double past the stop: old values rose from 16 to 34 MiB in 4 s. But routes fell from 123 to 101 MiB with that, and the process grew by only 7.
  The budget was passed over the next 80 s, as the stopped floods' least credit took routes back to 123 MiB. Old values then had 46 to 60 MiB, where about 35 were left for them.

**Not tried.** To send a view as its difference from a view that the joiner has, which changes the protocol and how moved routes are dated. To count old values beyond their room against the growers' share.

**Test.** The audit's `all-at-once`, `repeats_under_attack.py`, and `exporting/overflow.rs`.

## With pacing that waits for backlogs

Since [bug 149](../flow/bug-149-flood-outruns-export.md), floods wait for prompt clients that have a backlog. These are single runs of the growth attack, at a load average of 30 to 90. They did not alternate.

| | cores | the attack lasted, s | tables right after, s | peak of 320 MiB | a bystander's hold timer expired |
| --- | --- | --- | --- | --- | --- |
| before | 3 | 181, 485 | over 30, 4 | 315, 313 | in both |
| before | 4 | 70, 136 | 16, 24 | 281, 334 | in the second |
| after | 4 | 116, 68, 123 | 4, 3, 8 | 311, 311, 320 | in none |

Two of the last three still failed, as the cluster did not settle within a minute. No run had a repeat (bug 456). Why one session heard nothing for 9 s was not found (bug 1320).

**One sum for routes and old values was not built.** In a trace of the run of 68 s, the fullest node that was watched reached 299 MiB with 130 for routes and 24 for old values, which is inside their sum of 156.
So that rule would not have acted. Caches and links had 20 MiB, and 125 were counted nowhere, against 104 for the base and the slack. That part rose by 20 MiB in the five seconds in which
the joiners entered service and the first growers were closed, and did not fall again. It is the next thing to trace. The first node to restart was `joining` for over 20 s.

`attack_during_restarts.py growth` is expected to fail.

## Growing peers are paused

**A trace** of the heap ([`heap-trace.patch`](../../../experiments/heap-trace.patch)), of credit and of the room for old values found three causes.

- **What is counted nowhere outgrows the slack.** At 274 MiB a node counted 153. The program's file had 32, the allocator's holes 44, and packet buffers and messages on their way 45. After several attacks
  that part reached 175 MiB, against 104 in the budget. So no sum of counted parts can keep the budget.
- **Stopped floods were not stopped.** Each kept 40 to 70 KB of credit for a trip of 1 to 4 s, and together they added up to 30,000 prefixes a second. With joiners the stop also began late, at a quarter of a room that was large
  because routes were still few.
- **The stop held up honest churn.** An upstream with 250 UPDATEs a second got less than it sent, and in one run never caught up in eight minutes. See [bug 542](bug-542-late-after-crowded-routes.md).

**Fix.** A node that stops floods now also tells all nodes to pause the peers that are announcing a table (`session/window.rs`). Churn and withdrawals go on. Old values borrow nothing from routes once the process has three quarters
of its budget, and while there are joiners floods wait from a 64th of the budget on. The pause ends as the stop does: when prompt readers have caught up by half, or the copies are whole.

Single runs of the growth attack on eight cores, which other work shared, at a load average of 20 to 150. They did not alternate.

| | peak of 320 MiB | settled within the audit's minute |
| --- | --- | --- |
| before | 336; on four cores 344 | yes; no |
| the pause, and the limit from three quarters on | 331 | no |
| and a rate for churn | 306, 290 | yes, no |
| and the earlier stop for joiners | 261, 284 | yes, in both |

The whole of `all-at-once` then passed in one run of two. The other failed in another attack, as [bug 1320](bug-1320-silent-session-under-growth.md) describes.

**A wrong guess** was that the pause could be total. A peer whose send buffer does not drain for two hold times may close the session (RFC 9687). So a paused peer sends two segments a second,
and eight such peers still add 4,600 prefixes a second. That figure comes from reckoning with a buffer of 128 KiB and a hold time of 9 s. No real router was paused.

**Tests.** `a_pause_of_growth_leaves_a_table_a_trickle_and_ends_no_session`, `old_values_borrow_nothing_once_the_process_nears_its_budget` and `a_joiner_does_not_wait_until_a_quarter_of_a_large_room_is_full`.

**Cost.** One more message between nodes. On a node with the least budget, beside crawling clients and a death, an honest table took about 4.5 s in place of 2, and 7.3 s at most (`crawlers_stop_no_flood.py`, two runs against one).

**Left.** If the clients never catch up, as on starved cores, the trickle still fills the share for routes, and the closed peers' routes then become old values. The second row shows that. So the case stays open.
