# Bug 905: the originated default route goes back to its old next hop

**Found** by a tester of export.

**Seen.** While a change moved the next hop of `default_originate`, each flap of an upstream's default switched clients between the new next hop and the old.

**Cause, fix and cost** are those of [bug 904](bug-904-gap-before-the-originated-default.md).

**Test.** `our_default_route_takes_a_new_next_hop_once_while_the_tables_flaps`, and `own_default_steps_back.py`.
