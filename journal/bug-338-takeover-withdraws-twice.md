# Bug 338: around a takeover, prompt clients are sent a withdrawal twice

**Open.**

**Who found it.** The author of the fixes of export.

**How it showed.** 50 best paths turn to NO_ADVERTISE and back every 30 ms. After one of seven kills, each client got a needless withdrawal of each (`takeover_withdraws_twice`). That breaks B2. The tables end right.

**The cause.** A deferred withdrawal is looked at only when the barrier has passed it, and only against where the cursor stands then. While the barrier stands, the route comes back and is hidden again.
That has its own withdrawal, and the first is sent too.

**What was tried.** A session remembered where its cursor had stood, and dropped a line whose route had been visible at one of those stops. That mends the test below. But those stops do not move with the session,
so a session that moves was sent more than one that stays, and it was taken out.

**The test.** `a_route_that_comes_back_while_the_barrier_stands_is_withdrawn_once` is expected to fail.
