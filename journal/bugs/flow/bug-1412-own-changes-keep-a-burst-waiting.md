# Bug 1412: a slow client's own small changes kept another family's burst waiting

**Who found it.** A developer, when the case of bug 1220 failed in a run of all cases.

**How it showed.** That case passed at once only if the client asked within two seconds of the burst. Moved by 1.4 to 8.4 s, it failed in three runs of six, and took 35 to 40 s in the others.

**The cause.** A burst overtakes a first table only while most of the exporter's work for small changes is left, which is meant to spare other sessions. The client's own IPv4 changes had used that up, in every pull.

**The fix.** A session's own work in that pull does not count there (`export/pull.rs`).

**The test.** `costly_small_changes_of_one_family_keep_no_burst_of_another_behind_a_first_table`.

**The cost.** Such a pull may encode one more step.
