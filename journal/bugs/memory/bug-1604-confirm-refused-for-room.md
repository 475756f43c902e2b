# Bug 1604: `config confirm` asked for room that it does not need

**Who found it.** A tester of the operator's tools.

**How it showed.** On nearly full disks, `apply --confirm-within` worked and `config confirm` was refused, so the timer undid the change.

**The cause.** The fix of bug 1455 asks for room for one more text. A confirmation keeps the text, and the history stores none for it.

**The fix.** A change that keeps the text is not asked for more room. The disks are still tried with the present state.

**The test.** The case `confirm_is_refused_for_room_that_it_does_not_need.py`.

**The cost.** None.
