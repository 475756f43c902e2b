# Limit: bug 121, a link that becomes narrow beyond the card queues for over a second

It is mended where the queue is in the node's own machine and carries 20 Mbit/s or more. Further on it is much shorter if the clients are near and the link became narrow in a pause, and otherwise open.

**How it showed.** On virtual time a link fell from 10 Gbit/s to 30 Mbit/s, as in [bug 75](bug-75-card-becomes-narrow.md). The next burst queued for 1.9 s if the window had grown meanwhile, and for 1.3 s if half of the clients were 150 ms away.
Heartbeats may share that queue, and a node is dead after 160 ms. No session ends by that, but it is more than the least remedy, which P8 promises.

**Cause.** A whole window goes out before any ACK can tell. And far clients' ACKs tell so late that their frames lose their weight, and make room for more.

**Fix.** The kernel says [what the card holds](bug-86-blind-acks.md). For the first 8 ms after a pause that may be 256 KiB, and four times what has left it since.
While its queue grows, the window is then bounded by its speed. The longest queue is 105 ms.

**Tests.** `so_it_does_in_a_card_with_far_clients_or_a_window_that_has_grown`, in `tcp/tests/budget/main.rs`. `so_it_does_in_a_switch_…` is the same without the kernel's count, and is expected to fail.

**Cost.** A step gives an idle card at most 256 KiB, and a thread that is held back tries again after a millisecond. On virtual time, 10 MB took no longer.
Where the machine itself keeps queues for stalled peers, they cut the window once: a near table then took 0.69 s in place of 0.16. No format changes.

**What was tried for a queue further on.** We no longer let a far client's late ACK pass for a sign of a short queue. The 1.3 s became 0.56 s, but with clients 20 ms away 143 ms became 181, and a grown window was no better. It was not kept.

## Forgetting the window in a pause

After 64 ms of little use the window falls back to a new node's 256 KiB. It returns to its old size as fast as ACKs show that the link carries it (`tcp/budget/restart.rs`).
On virtual time, with the queue in a switch and a window that had grown, in ms:

| the clients' round trips | longest queue at 30 Mbit/s, before | now | 1.8 MB after a pause at 10 Gbit/s, before | now |
| --- | --- | --- | --- | --- |
| 1 | 1,960 | 127 | 1 | 3 |
| half 1, half 20 | 1,910 | 164 | 1 | 3 |
| 20 | 1,922 | 162 | 1 | 41 |
| half 1, half 150 | 1,863 | 157 | 1 | 3 |
| 150 | 1,745 | 674 | 1 | 150 |

**Test.** `a_window_that_has_grown_must_be_proven_again_after_a_pause` failed before.

**Cost.** Where all clients are far, a burst after a pause takes one or two round trips more. With three real nodes and 150 near clients on a busy machine, a burst's p99 was 32 to 73 ms, against 42 to 93 ms before, in three runs each.
`narrow` and `far-clients` passed. Kestrel was not run. No format changes.

**What is left.** The expected failure stays: with half of the clients 150 ms away, even a new window queued for 1.3 s. After a trickle of short messages the cut comes a round later, and the queue reaches 200 ms, with a new window too.
A link that becomes narrow in the middle of a burst still gets a whole window, and queued for 1.9 s. Nothing can tell of that in time.

**Wrong guesses.** Merely forgetting, and growing as usual, made a burst of 12 MB take 37 ms in place of 11, and 902 in place of 305 with far clients. Beginning with 96 KiB brought the three cases of the expected failure under 160 ms,
but by luck: with 64 KiB and slower growth one queued for 988 ms.

**A second reader** read the fix for the card, saw its test fail without the count, and wrote this section's change.

**Another second reader** measured what forgetting costs. On virtual time, with round trips of 20 to 300 ms and up to 1% loss, a first table took at most 7% longer, and one after a pause up to 0.9 s longer.
A burst of 60 MB/s to clients that are all 150 ms away falls 330 ms behind, where it did not before. `far-clients` passed, with 1.9 s for the lossy table, and `sites` had the same delays as before. No promise is broken by that.

Two remainders had no expected failure, and no fix was tried for them. After a trickle the queue passes 160 ms, which the limit of 210 ms above hid: `no_heartbeat_waits_too_long_behind_a_burst_after_a_trickle`.
And 59 honest clients fill even the node's own card for 0.5 s at 15 Mbit/s, and for 1.3 s at 10 Mbit/s: `nor_do_honest_clients_in_a_card_that_is_narrower_still`.

**What is still open, in short.** When a link beyond the node's own card suddenly becomes narrow, a burst that is under way, or that goes to far clients, can queue for over a second, and have the node taken out. One that follows a trickle queues for 0.2 s. In the card itself that happens at 15 Mbit/s or less.

## With a declared rate

At [the true rate](../../declared-rate.md) no burst queues for 50 ms, at any distance: `no_burst_keeps_heartbeats_waiting_on_a_slow_link`. The burst after a trickle now passes without a rate.
What is left is a limit. A link that falls below its declared rate looks fast until an ACK is late, and by then a round trip of the old rate is in its queue.
