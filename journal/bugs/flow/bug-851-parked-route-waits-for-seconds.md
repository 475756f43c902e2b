# Bug 851: between sites, a route that was out of fallbacks stayed frozen for seconds

**How it showed.** A burst had a p98 of 325 ms, a p99 of 956 and a longest delay of 2.8 s, although the busiest peers had credit throughout. The late changes all arrived together, after an ACK pause.

**The cause.** f527f505 gave a route 80 fallbacks and 150 barriers between sites. On slow nodes the hottest routes use up the fallbacks long before the barriers.
Such a route is parked, so no client hears of its changes, and it still waited for all its barriers before it asked for an ACK pause.

**The fix.** Distance gives a parked route no further barriers.

**The test** is `a_route_that_is_out_of_fallbacks_has_only_the_patience_of_one_room` in `select/tests/barriers.rs`. [Figures](../../far-bursts.md#slow-nodes).
