# Bug 335: a filtered peer that joined during a load was sent withdrawals of prefixes that it never held

**Who found it.** A tester of export.

**How it showed.** Peers whose policy refused all of a feed's routes connected while it sent them, and got up to 330,000 withdrawals each (`joining_peer_gets_withdrawals`).

**The cause.** Their first table left out the routes that came meanwhile. After a pass that has left something out, nothing was taken as known of any changed entry, so each hidden one was withdrawn.

**The fix.** The table knows when each entry was made. A peer holds nothing of one that is newer than all that it has been sent, unless the table has forgotten a withdrawal that a pass may have left out.

**The test.** `a_peer_that_joins_in_a_load_is_sent_no_withdrawal_of_what_comes_later`.

**Tests that changed.** `a_plan_among_sweeps_holds_up_no_other` measures a peer's progress by what it is sent, and needless withdrawals were part of that. Its peer now counts as having been sent something newer, so it still gets them. Its limits are the same.

**The cost.** One more read of memory for each entry of such a pass.

**Wrong guesses.** The first fix lacked that exception. A node that lagged forgot such a withdrawal before the route came back, took it for new, and left the peer a stale route. Seed 191 of the model found it:
`a_withdrawal_that_was_left_out_is_sent_by_a_node_that_forgot_it_before_the_route_came_back`.

**What is left.** A prefix that a pass has left out is still withdrawn needlessly if it was in the table before that pass ended.
