# Bug 962: two producers that disagreed made best paths flap for ever

**Seen.** A tester of the families found it. They differed in one metric, and a client's path changed every 2 s with no input.

**Cause.** The choice among BGP-LS paths used the learned costs. Each producer's report made the other the nearer.

**Fix.** `Facts::for_family` gives BGP-LS no learned costs, in import, for other locations, and in `explain` and previews.

**Test.** `disagreeing_producers_flap_for_ever.py`.

**Cost.** Clients may be sent another producer's BGP-LS paths than before.

With two producers, a hand-over from or to 0.2.0 can need `--allow-differences`, which ends at 50,000 routes.
