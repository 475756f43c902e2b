# Bug 1032: a disabled peer lost its group and description

**Who found it.** A tester of previews and answers.

**How it showed.** `show summary WORD` missed it.

**The cause.** Its entry was looked up by the function that says who may have a session.

**The fix.** It is looked up by its address alone.

**The tests.** `a_disabled_peer_keeps_its_group` fails without the fix. The case is `disabled_peer_loses_its_name.py`.

**The cost.** None.
