# Bug 185: `/v1/summary` left out sessions that were cut off, and did not say so

**How it showed.** All three copies of a session were killed in a cluster of seven. Until it was given up, the summary counted no session and named no silent node. `show cluster` and the web page have only that answer.

**Cause.** It named the nodes in service that did not answer. These were out of service. [Bug 154](../sessions/bug-154-idle-in-a-takeover.md) had mended only the list of peers.

**Fix.** A node's figures come with the slots that it can account for, and `silent_nodes` also names the owners of all other slots.

**Test.** `a_summary_says_so_if_it_may_lack_a_session` in `stratus/src/api/tests/showing.rs` fails without the fix.

**Cost.** The answer to `Stats` has a list of slots more. The command line and the web page say "not accounted for" where they said "no answer", and now also during a planned move.

**Wrong guess.** A slow takeover of a quiet session did not show it.

**A second reader** looked at all who ask for `Stats` or read `silent_nodes`, ran the tests, and found nothing. The figures and the slots are taken in one call on each thread, so they belong together.

**Another reader** saw the test fail without the fix, and asked every 10 ms through a drain and a slow takeover (`a_whole_summary_counts_a_session_once_while_it_moves`, which fails without it too). No answer that called itself whole missed the session or counted it twice.
