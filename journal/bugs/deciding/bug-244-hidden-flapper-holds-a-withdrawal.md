# Bug 244: a peer that flapped a long hidden path held another's withdrawal up

**Who found it.** A tester of export.

**How it showed.** A withdrawn route stayed for up to 2.5 s at a client that kept up (`hidden_flapper_holds_withdrawal.py`).

**The cause.** Export looked for a decision that had passed in the history, which lets a flapper's long decisions go early.

**The fix.** The decisions of a route that keeps changing are proven first, and pass as they appear. Export needs no history to see that.

**The test.** `the_decisions_of_a_route_that_keeps_changing_have_passed_when_they_appear`, `a_hidden_path_that_flaps_keeps_no_withdrawn_route_alive` and `no_flapping_keeps_a_withdrawn_route_alive`.

**The cost.** See [one quiet barrier](../../one-quiet-barrier.md#the-cost).
