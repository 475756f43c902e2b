# Bug 1921: the lists from before a restart outvoted a new source

**Who found it.** The author of [1120](bug-1120-power-loss-forgets-a-new-source.md)'s fix, by reading. It was not seen on real processes.

**The cause.** During a restart, a peer without routes is forgotten if most nodes' earlier lists lack it. A source whose first route waits for the disks has no routes yet.
If a node entered service just then, that route waited its whole second, and went out with no disk naming its source.

**The fix.** Those lists do not vote on a source that has come since.

**The test.** `lists_from_before_a_restart_outvote_no_source_that_has_come_since`.
