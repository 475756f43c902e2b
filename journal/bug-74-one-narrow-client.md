# Open: bug 74, one client's narrow link cuts the whole node's window

**How it shows.** On virtual time, behind a link of 10 Gbit/s, a near client's table takes 0.16 s alone. It takes 0.53 s beside one client with a link of its own of 100 Mbit/s and a queue of 10 ms,
although a slow client must delay no other. Four other narrow links cost that table 1% at most, and a small write waited a millisecond longer at most.
A narrow client at 100 ms also uses only 60% of its own 50 Mbit/s. We have not tried it on real processes.

**Cause.** Two lost frames in a round are taken for a full queue of our own, and cut [the common window](one-window.md), also if one connection has lost them all.
A client that fills its own link loses runs of frames again and again.

**Test.** `a_client_behind_a_narrow_link_of_its_own_costs_a_near_one_little` in `tcp/tests/budget/far.rs` is expected to fail.

**What was tried.** We let only losses on several connections in one round cut the window. The near table then took 0.11 s, the far client used 91%, and all tests of the budget passed.
But while one client alone takes a table, nothing then answers when the short queue is ours. Through a card of 200 Mbit/s:

| round trip, and the card's queue | lost at the card | with the change |
| --- | --- | --- |
| 1 ms, 4 ms | 1.5% | 5.0% |
| 20 ms, 4 ms | 3.6% | 4.9% |
| 20 ms, 10 ms | 0.3% | 3.7% |

Of six other pairs one got better, and five hardly changed. Heartbeats may share that queue, and a node that loses 5% of its packets is taken out. We did not show that it would be,
but that seemed worse than a slower table, so the change was undone.

While only one connection sends, its losses cannot say whose queue is full. A fix might cut for them as now, and give the window back once another connection sends in bulk without loss.
