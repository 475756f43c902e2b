# Bug 1035: the originated default route was in every RPKI state

**Who found it.** A tester of the commands' answers.

**How it showed.** `show route --to PEER --rpki STATE` listed it for all three.

**The cause.** Its listing skipped that filter.

**The fix.** Both use one function.

**The test.** `bug_1035_our_default_route_has_one_rpki_state`, and `own_default_is_in_every_rpki_state.py`.

**The cost.** None.
