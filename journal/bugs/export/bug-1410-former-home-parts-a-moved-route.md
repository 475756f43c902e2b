# Bug 1410: a VPN route's former home parted it from the route that it replaced

**Who found it.** A developer, who ran the cases of open bugs again.

**How it showed.** `FAMILY=vpn HOW=changed moved_route_is_withdrawn_first.py` had a gap in 26,250 to 27,500 of 60,000 moves, against 3,750 at e2f66892. No release had this.

**The cause.** The fix of [bug 903](bug-903-returned-prefix-is-missing.md) gave a returning route the home of a target that it had long lost. The route that it replaced lay in the home of the present target.

**The fix.** A sibling comes before the former home (`select/homes.rs`), because a prefix with a sibling has never been without a route. Together with the change of [bug 913](bug-913-moved-route-is-withdrawn-first.md), the case had no gap (one run).

**Wrong guess.** To keep former homes for unicast only. That would bring bug 903 back for VPN routes, and leave the 3,750 gaps.

**The test.** The case. Its unit test went with the index of siblings, which [the order of withdrawals](../../withdrawal-order.md) has replaced.

**The cost.** A VPN route that returns with another lowest target makes its owner search one page. A batch searches at most 262,144 rows, and its further routes keep their former homes. That was not timed.
