# Bug 1064: `compare --mrt` misread a list that BIRD had emptied

**Who found it.** A tester of migration.

**How it showed.** It gave BIRD's route the next hop 0.0.0.0.

**The cause.** BIRD dumps an attribute of length 0, which on the wire is malformed.

**The fix.** An empty list is skipped.

**The tests.** `an_emptied_list_of_communities_is_no_list` fails without the fix. The case is `compare_misreads_an_emptied_list.py`.

**The cost.** None.
