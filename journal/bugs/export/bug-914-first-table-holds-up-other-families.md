# Bug 914: a first table holds up the changes of other families

**Found** by a tester of the families.

**Seen.** While a client read a 6PE table at 100 kB/s, IPv4 changes had not come after 30 s.

**Cause.** That of [bug 902](bug-902-changes-wait-for-a-slow-table.md). The IPv4 view was older than `whole_from` at each pull, so it counted as a backlog, and stood behind the older one of the first table.

**Fix.** That of bug 902. [Bug 915](../memory/bug-915-labelled-churn-closes-readers.md) has made the table shorter too.

**Test.** `a_change_overtakes_the_first_table_of_another_family_however_late_its_peer_reads`, and `labelled_table_holds_up_other_families.py`.
