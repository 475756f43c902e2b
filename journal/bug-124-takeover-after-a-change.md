# Open: bug 124, a takeover after a change of export policy sends a table again

**How it shows.** A client holds 20,000 routes and is behind with others. The export policy changes in a way that touches none of them, and the client's owner crashes. When it reads on, it is sent all 20,000 again
(`takeover_after_a_change`), also at e0e26f4. Without the crash it is sent none. The table is right, but P1 promises no duplicates. `overlaps` first met it.

**Cause.** By reading only: the cursor names the update group under which the peer holds its routes, and the new owner has none of that name, since it serves nobody under it. `Encoder::held` then knows nothing of what the peer holds.

**Fix.** None was tried.
