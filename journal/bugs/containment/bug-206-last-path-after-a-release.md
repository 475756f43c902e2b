# Bug 206: after a release in mid-pass, a client with ADD-PATH lost its last path

**How it showed.** Only in a model, built for [bug 195](../export/bug-195-given-up-pass-is-sent-again.md) and failing alike with that fix turned off, and then in a unit test with no change of rules.
A client's only path is replaced by a sound one and a quarantined one, so the whole decision is withheld. The shard chooses again, and the release comes while the client is inside the pass that brings that.
Its old path was withdrawn, and the sound one came only with the next pass. It had no route meanwhile (I8, P2). The table ended right.

**Cause.** After a release nothing says which decisions were withheld. The next pass sends them all again, but the rest of the present one believed the history, as in [bug 143](bug-143-release-in-mid-pass.md).
Without path ids that only delays an announcement.

**Fix.** A cursor with path ids that follows a release inside a pass takes nothing as known for the rest of that pass. It keeps its position, so releases cannot keep a slow client from the end.

**Test.** `a_release_in_the_middle_of_a_pass_takes_no_last_path_from_a_peer_with_path_ids`, in `rib/src/export/tests/model/quarantine.rs`. With the fix, 5,600 seeds of that model passed, and 10,500 of the two others with a quarantine.
A second reader could not break it: 29,000 of the 196,608 sequences of changes around a release in `export/tests/sequences.rs` were run, and passed. That test fails without the fix, and also if the cursor keeps its former group.

**Cost.** The rest of that pass names every path id of its entries, and may repeat routes. No format changes.

**Not taken.** To give the pass up, which would start it again at each release.
