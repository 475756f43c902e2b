# Bug 341: while export rules kept changing, a client that was slower than the churn got no End-of-RIB

**Who found it.** A tester of the fix of bug 234.

**How it showed.** With a `config apply` every 12 s, three or four of four slow clients had no End-of-RIB after 90 s, and one never got a route that flapped (`changes_starve_a_slow_client`).

**The cause.** Each change ended the closing pass, and the next began at the first key again. It also needed a whole ordinary pass under the new rules first, which faster changes prevented. A refresh began again in the same way.

**The fix.** A closing pass goes on where the last was left ([bug 340](bug-340-bursts-make-closing-pass-long.md)). A cursor that has lost its update group to several changes may take one too, and settle what it defers.
Such a cursor is sent every route anyway, so its refresh does not begin again. A closing pass that has been put off twice no longer waits for the new group.

**The test.** `rules_that_keep_changing_keep_no_marker_from_a_slow_peer` and `nor_do_rules_that_change_once_for_each_pass`.

**The cost.** Each change still costs such a client one ordinary pass. In the case the slowest has its End-of-RIB after 84 s, and after 36 s with no changes.
A client that stays overdue through several changes, each in another pass, can be sent the whole table again ([bug 195](bug-195-given-up-pass-is-sent-again.md)).

**Wrong guesses.** That changes could not keep in step with passes. A slow client takes 512 KiB at a turn, so with a change every 8 s each pass met just one.

**What is left.** A closing pass is not taken in parts while the quarantine withholds a route from that client, or while over 1 MiB of its withdrawals are deferred.

**What an attack found** is [bug 373](../restart/bug-373-end-of-rib-follows-old-rules.md), which came with this fix and is mended.
