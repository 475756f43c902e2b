# Open: bug 121, a link that becomes narrow beyond the card queues for over a second

It is mended where the queue is in the node's own machine, and open where it is further on.

**How it showed.** On virtual time a link fell from 10 Gbit/s to 30 Mbit/s, as in [bug 75](bug-75-card-becomes-narrow.md). The next burst queued for 1.9 s if the window had grown meanwhile, and for 1.3 s if half of the clients were 150 ms away.
Heartbeats may share that queue, and a node is dead after 160 ms.

**Cause.** A whole window goes out before any ACK can tell. And far clients' ACKs tell so late that their frames lose their weight, and make room for more.

**Fix.** The kernel says [what the card holds](bug-86-blind-acks.md). For the first 8 ms after a pause that may be 256 KiB, and four times what has left it since.
While its queue grows, the window is then bounded by its speed. The longest queue is 105 ms.

**Tests.** `so_it_does_in_a_card_with_far_clients_or_a_window_that_has_grown`, in `tcp/tests/budget/main.rs`. `so_it_does_in_a_switch_…` is the same without the kernel's count, and is expected to fail.

**Cost.** A step gives an idle card at most 256 KiB, and a thread that is held back tries again after a millisecond. On virtual time, 10 MB took no longer.
Where the machine itself keeps queues for stalled peers, they cut the window once: a near table then took 0.69 s in place of 0.16. No format changes.

**What was tried for a queue further on.** We no longer let a far client's late ACK pass for a sign of a short queue. The 1.3 s became 0.56 s, but with clients 20 ms away 143 ms became 181, and a grown window was no better. It was not kept.
Forgetting the window in every pause would mend a grown one, at a price for every burst, and was not tried.
