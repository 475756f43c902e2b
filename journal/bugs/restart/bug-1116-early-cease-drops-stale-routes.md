# Bug 1116: an early Cease dropped stale routes

**Who found it.** A tester.

**How it showed.** A Cease right behind the OPEN ended them despite the N bit.

**The cause.** It was judged before the OPEN was read.

**The fix.** It is then left to the parser.

**The test.** `a_cease_right_behind_the_open_is_left_to_the_parser`, and the case `early_cease_drops_stale_routes`.

**The cost.** None.
