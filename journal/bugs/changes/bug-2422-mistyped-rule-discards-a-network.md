# Bug 2422: `route add` takes routes that are not sent as they are written

**How it showed.** `ipv4-flowspec:dst=1.2.3.4/8 --discard` became a rule for all of 1.0.0.0/8. A rule of 6,000 bytes was taken, though its length field holds 4,095.

**The cause.** Only a plain prefix was checked for bits beyond its length, and no rule for its size.

**The fix.** Both are refused. A rule may take 2,000 bytes.

**The test.** `a_route_that_would_not_be_sent_as_it_is_written_is_refused`.
