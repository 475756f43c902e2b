# Bug 332: A minority answers a refresh that was asked for after the cut, with routes that the majority has since been given anew

**Who found it.** A tester of the core.

**How it showed.** Three of seven nodes, with all copies of a client, were cut off. The client then asked for a refresh, and was sent routes that the majority had since replaced (`minority_answers_a_refresh`).

**The cause.** Such a minority commits its journals until its lease ends, and a refresh needed nothing else.

**The fix.** A request is granted at the end of the next checkpoint, and that one is made to pass through every node in service. Until then it counts as not fed, so a successor parses it again.

**What is left.** A session that *begins* in the first 1.2 s of a cut, in a slot that has sessions and all its copies in the minority, still gets a first table (`minority_sends_a_first_table`, which is expected to fail). The same wait would mend that,
but every first table would then depend on the slowest node's feed. That was not done.

**The test.** `many_requests_for_a_refresh_make_two_records`, which now also asks that nothing is recorded before the checkpoint, and counts the checkpoint's own record.

**The cost.** A refresh begins up to 60 ms later, and waits while a node is being found dead or is behind with its feed. One more message in the feed (protocol 8).
