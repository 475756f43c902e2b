# Bug 359: A graceful restart or a refresh counts a peer's unchanged attribute sets again, and it is closed and held down

**Who found it.** A tester of the clients.

**Promise.** S6, G21. docs/standards.md: "Clients are sent nothing for those that come back unchanged." docs/configuration.md closes a peer that has more than "64 MiB of distinct attribute sets, plus 128 bytes for each of its `max_prefixes`", or one that "goes on growing".

**Trigger.** No fault. A peer whose prefixes share attribute sets restarts gracefully, or sends a BoRR, and then sends the very same routes, in the order of prefixes and not of sets.
`MODE=other`: its refreshes are of *another* family (IPv6, empty), and between them it sends parts of its IPv4 table again, unchanged.

**Seen.** With 45 MiB of distinct sets against a limit of 76, it gets Cease 6/1 and is held down for 300 s, and the listener loses all 100,000 routes: 2 runs of 2 for a restart, 2 of 2 for a refresh.
`MODE=other`: a table that fills 25% of the share for routes, and never changes, grows with every refresh until the peer gets Cease 6/8, 2 of 2. With eight refreshes it went from 21% to 71%, and stayed there after the last EoRR.
One restart is enough for Cease 6/8 at 59%, and was not at 51%. The controls (the same UPDATEs with no marker) pass, 3 of 3, and memory stays flat. c5913ee fails the restart too, so it is no regression.

**Cause.** `adj_in::Totals::hold_set` interns a set together with its refresh epoch, so each epoch has a copy of its own, and the limits and the memory's payers count each. Since 00758437 the shards' pool does the same (`Store::hold_set`, `Age`).
`Staleness::epoch_at` gives the newest epoch of *any* family, so a refresh of one family splits the sets of all, and nothing ever joins them again.

**How ordinary.** Plain use, but the sets must be a large part of the limit or of the budget. A real table has some 15 MiB of them, and would grow towards one set for each route.

**The fix.** A pool keeps a string's bytes once. The same set in another epoch is an item that points at the first, in Adj-RIBs-In and in shards alike. Limits and charges count the bytes once.

**The test.** `a_string_is_kept_and_charged_once_whatever_epochs_it_has`, and the case `refresh_doubles_attribute_sets` in its three modes.

**The cost.** One more pointer to follow for a set that was announced again in a later epoch. Each further epoch of a set still takes about 50 bytes in each pool, and so at most that for each route.

**Found with it.** All epochs of one set shared a hash, as they always had, so a peer with 80,000 of them made a takeover take many seconds (`many_epochs_slow_the_shards`).
Each further epoch now has a hash of its own (`the_epochs_of_one_string_do_not_share_a_hash`).
