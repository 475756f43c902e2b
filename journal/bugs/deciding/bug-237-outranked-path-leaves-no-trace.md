# Bug 237: a path that went while it was outranked left no trace

**Who found it.** A tester of the withdraw barrier.

**How it showed.** With one node's feed 45 ms late, four peers changed a prefix in turn, and an eBGP peer lost it for 35 ms (`outranked_path_makes_gap.py`).

**The cause.** A plain path went behind a hidden one whose own withdrawal was on its way. That withdrawal made the route wait again, but the shard reported the earlier barrier for the hidden decision all the same.

**The fix.** Any input that is not outranked puts an unproven decision in doubt, and no report passes it until it is proven or replaced.

**The test.** `a_path_that_goes_while_it_is_outranked_counts`, and the search in `select/tests/gaps`.

**The cost.** See [one quiet barrier](../../one-quiet-barrier.md#the-cost).
