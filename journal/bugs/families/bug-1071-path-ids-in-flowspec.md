# Bug 1071: one flowspec rule reset FRR clients every two seconds

**Who found it.** A tester with real routers.

**How it showed.** A group had IPv4, flowspec and `add_path.send = 2`. FRR 8.4 answered the first rule with NOTIFICATION 3/9, again and again (`path_ids_in_flowspec_reset_frr.py`).

**The cause.** FRR offers to receive path ids in every family by default, and cannot read them in flowspec. We offered to send them in all of a group's families.

**The fix.** By default we do not offer to send them in flowspec, unless the group has no other family. `add_path.families` can still list it.

**The test.** `bug_1071_path_ids_are_sent_in_flowspec_only_if_that_is_plainly_meant`.

**The cost.** A group that relied on the default for several paths to one rule must list its families. Refusing such a file instead would have broken every user of the mixture.
