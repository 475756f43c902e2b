# Bug 1681: a rejoined node held a restarting client

**Who found it.** A tester of the fix of [bug 1580](bug-1580-restarting-client-outruns-a-table.md), which caused it. No release has it.

**How it showed.** A node restarted while a source was awaited. The restarting clients that it owned had no End-of-RIB after 45 s.

**The cause.** Each node found for itself whether a vote was due. That one had missed the first vote, and so was alone in wanting the second.

**The fix.** The fix of bug 1580 was undone. Before that, calling the vote through the log made the case pass, and is part of that bug's patch.

**The test.** The case `rejoined_node_holds_a_restarting_client`.

**Later.** Bug 1580 was fixed without a vote.
