# Open: bug 121, a link that becomes narrow beyond the card queues for over a second

It is mended where the queue is in the node's own machine. Further on it is much shorter if the clients are near and the link became narrow in a pause, and otherwise open.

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
