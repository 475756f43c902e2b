# Bug 338: around a takeover, prompt clients were sent a withdrawal twice

**Who found it.** The author of the fixes of export.

**How it showed.** 50 best paths turn to NO_ADVERTISE and back every 30 ms. After one of seven kills, each client got a needless withdrawal of each (`takeover_withdraws_twice`). That breaks B2.

**The cause.** A deferred withdrawal was looked at only when the barrier had passed it, and only against where the cursor stood then. While the barrier stands, the route comes back and is hidden again.
That has its own withdrawal, and the first was sent too.

**The fix.** While anything is deferred, the cursor notes where its exact passes end. A line is dropped if the history shows its path as visible at one of those stops, which is what a look at that moment would have done.

**The test.** `a_route_that_comes_back_while_the_barrier_stands_is_withdrawn_once`.

**The cost.** Up to 64 indexes in a cursor that has something deferred (protocol 9). A stop that is older, or ends a pass that left something out, or that the history no longer reaches, can still cost a repeat.

**Wrong guesses.** To keep the stops beside the cursor. A session that moved was then sent more than one that stayed.
