# Bug 1682: an early vote dropped a restarting source's routes

**Who found it.** A tester of the fix of [bug 1580](bug-1580-restarting-client-outruns-a-table.md), which caused it. No release has it.

**How it showed.** Two rebooted routers returned 10 s apart, beside a slow source. The second got End-of-RIB only together with a plain client, which so had 110 of 210 routes.

**The cause.** The first vote was spent on the first router, before the slow table had ended. The second router then needed the second vote, which awaits its own table (read).

**The fix.** The fix of bug 1580 was undone.

**The test.** The case `early_vote_drops_a_restarting_sources_routes`.

**Later.** Bug 1580 was fixed without a vote.
