# Bug 900: a minority answered a membership with routes that the majority had withdrawn

**Who found it.** A tester of failovers.

**How it showed.** Three of seven nodes had all copies of a PE's session, and were cut off. The PE then asked for a new route target, and was sent 200 VPN routes whose withdrawal the majority had acknowledged (`minority_answers_a_membership.py`).

**The cause.** A first table and a route refresh each asked for a proof of the majority (bug 332). A new filter reached export through a setter that asked for none.

**The fix.** That setter is gone. What a peer is due now changes only by export's answers, or by `Proposals::change_due`, which asks for the proof. A new owner asks for one too if a change of filter is unfinished.
No further filter is made while a proof is awaited, or a peer that keeps changing its memberships would outrun slow proofs for ever.

**The test.** `bug_900_a_membership_and_the_end_of_memberships_each_need_a_proof_of_the_majority` and `changes_during_a_slow_proof_do_not_make_it_void`.

**The cost.** After a change of memberships, that peer's output waits for one Raft read index.
