# Bug 335: a filtered peer that joined during a load was sent withdrawals of prefixes that it never held

**Who found it.** A tester of export.

**How it showed.** Peers whose policy refused all of a feed's routes connected while it sent them, and got up to 330,000 withdrawals each (`joining_peer_gets_withdrawals`).

**The cause.** Their first table left out the routes that came meanwhile. After a pass that has left something out, nothing was taken as known of any changed entry, so each hidden one was withdrawn.

**The fix.** The table knows when each entry was made. A peer holds nothing of one that is newer than all that it has been sent.

**The test.** `a_peer_that_joins_in_a_load_is_sent_no_withdrawal_of_what_comes_later`.

**Tests that changed.** `a_plan_among_sweeps_holds_up_no_other` measures a peer's progress by what it is sent, and needless withdrawals were part of that. Its peer now counts as having been sent something newer, so it still gets them. Its limits are the same.

**The cost.** One more read of memory for each entry of such a pass.

**What is left.** A prefix that a pass has left out is still withdrawn needlessly if it was in the table before that pass ended.
