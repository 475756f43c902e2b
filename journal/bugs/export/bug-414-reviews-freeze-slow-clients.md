# Bug 414: after a change of export rules, many clients in their first table were sent nothing for over 30 s

**Who found it.** A tester of the fix of [bug 373](../restart/bug-373-end-of-rib-follows-old-rules.md), which caused it.

**How it showed.** 240 clients were in the closing pass of a table of 1,000,000 routes. After one `config apply` they were sent nothing for 33 to 40 s (`reviews_freeze_slow_clients`). That breaks P3.

**The cause.** Each session compared the two rules by itself, and ran both for every route.

**The fix.** All sessions that go from one update group to another share one review, and each slice of it runs the rules once for each decision.

**The test.** `peers_of_one_group_wait_no_longer_for_a_review_than_one_does`.

**The cost.** A review keeps what it has found, some 200,000 paths at most, while a session may ask for it. Its limit now counts for the whole table, and not only for what one client has been sent.
