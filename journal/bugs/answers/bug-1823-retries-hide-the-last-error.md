# Bugs 1823 and 1824: a reset or a collision took the place of the last error

**How it showed.** BIRD was refused for its AS, and reset our next connections, so `show peer` said only "the peer reset the connection". A collision stayed as the `Last error`, and in its metric, of a session that never fell.

**The cause.** The end of every connection was an error, and the newest counted.

**The fix.** A connection that ends before it is established, in a collision or without a NOTIFICATION, is kept apart. It is shown only for a peer that has had neither a session nor an error. Each kind keeps its newest record, so nodes agree in whatever order they copy events. `events` still has them all.

**The test.** `retries_hide_the_last_error.py`, also with `HOW=collision`. Both fail on 4833e38c.

**The cost.** If a peer's fault is mended and it then only resets connections, the earlier error stays, with its time.
