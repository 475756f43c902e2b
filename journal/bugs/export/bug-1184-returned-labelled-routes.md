# Bug 1184: returned labelled routes are withdrawn from a slow client

**Found** by a tester of export. No release has it.

**Seen.** 4,000 6PE routes left for half a second and returned from other origins while a client was not reading. It was then sent 4,000 withdrawals, and lacked about 2,000 of the routes after 30 s.

**Cause.** [Bug 915's fix](../memory/bug-915-labelled-churn-closes-readers.md) placed labelled routes by origin. So they could move, and had what is left of [bug 903](bug-903-returned-prefix-is-missing.md).

**Fix.** That part is undone: all of labelled unicast is urgent and has one home, as in 0.2.0. It is kept as [a patch](../../../experiments/labelled-by-origin.patch).

**Cost.** A 6PE table packs badly again, and part of bug 915 is open again.

**Test.** `a_labelled_route_that_returns_from_another_origin_is_only_replaced`, and `returned_routes_are_withdrawn.py`. Both fail with the patch.
