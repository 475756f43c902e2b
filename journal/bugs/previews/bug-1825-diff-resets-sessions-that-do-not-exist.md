# Bug 1825: `diff` named sessions that did not exist

**How it showed.** Removing 2,503 peers that had never connected printed "Resets the session" for each.

**The cause.** The list came from the two files alone.

**The fix.** The sessions' owners are asked. Peers without a session share a line for each reason, `No session now with ...`. They are still named, and still in the JSON's `resets`, because one may come up before the change (P7). `without_session` tells them apart. If some owner does not answer at once, all count as having a session.

**The test.** `a_peer_without_a_session_is_named_but_not_as_a_session`.
