# Bug 743: 200 peers behind a long import policy wait over 10 s for their ACKs

Mended. In `hand_over_behind_hidden_backup.py`, 160 to 200 peers each send 1,900 prefixes every 1.8 s, which a policy of 500 terms refuses. Three nodes and the peers share four cores.
In about the tenth round some peer's 8 KB are not acknowledged within the case's 10 s. That was so in two runs of two with 0.2, at a load average of 70 to 100 on 32 cores.
No prefix was withdrawn from the outside peer, which is what the case judges for [bug 210](bug-210-hand-over-behind-a-hidden-backup.md).

**The cause** is backpressure. In two further runs with longer waits, each node's session buffers grew from 2.5 to 20 MiB in nine rounds, and the waiting peers saw a closed window.
Most waits that were read ended after 6 to 8 s, and one had not after 30 s. [P3](../../../docs/guarantees.md) allows an overloaded cluster to close windows, so no promise is broken.

**What got slower.** Over 80% of the nodes' time went to `Policy::class`, which looks each prefix up in each term's set. In 0.1 a term held its sets itself.
Since policies can be chained and nested, a term is shared, and has a list of scopes, each with a list of sets.

| | processor seconds of the deciding threads, for each round of 1.8 s |
| --- | --- |
| 0.1 (f675947c) | 2.7, 2.7 |
| 36f4078c | 4.3, 4.9, 5.0 |
| with the lookup inlined | 4.9, 5.0 |
| **each term keeps the lowest and highest address that it can match** | 1.1, 1.0, 1.0 |

Each figure is one run of five or six rounds, on four cores of a machine with a load average of 75 to 200. Three threads have 5.4 s in a round, if nothing else runs.

**The fix** is the last row. It costs eight bytes a term. A term whose sets span most addresses gains nothing, and stays slower than in 0.1.

**Wrong guess.** The profile gave 27% to a call of `Iterator::all` that was not inlined. Inlining it only moved that time, which is that of following pointers.

**Not chosen.** A rest of 3 s between rounds, in place of 1.5, is a lighter load. Why one wait took over 30 s is not known.

**Test.** The case, with its load and its limits, and `a_term_rules_out_far_prefixes_without_its_sets_and_none_of_their_members`.
Bug 210 needs an import that lags, so its row of six rounds now has 2,500 terms, which take 3.9 s a round.
