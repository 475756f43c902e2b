# Bug 620: many floods of costly routes kept a bystander's changes waiting for a minute

Mended. It came with [the new pacing](../../distance-and-credit.md). In `many_costly_floods.py`, customers flood UPDATEs of one prefix and 30 ASes at a policy whose expressions all have to be tried.
These are a bystander's slowest changes, in single runs on four busy cores:

| customers | terms | 3a013fcf | 686e4b13 |
| --- | --- | --- | --- |
| 20 | 1,000 | 3.4 s | 12.9 s |
| 20, with 20 ms between zones | 1,000 | 3.5 s | 11.0 s |
| 60 | 1,000 | 2.6 s | 21.6 s |
| 100 | 1,500 | 10.5 s | over 60 s |

**The cause.** Overload lengthened the links' round trips. Pacing took that for distance, and multiplied all credit by up to 16. The first guess, the refund of attribute bytes, was wrong: none applies under such a policy.

**The fix.** Distance is the shortest round trip ever, and adds no credit under a long policy. The last row then took 7.1 s.
