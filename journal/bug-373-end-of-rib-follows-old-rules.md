# Bug 373: a slow client's End-of-RIB can lack routes that new export rules allow

**Open.** It came with the fix of [bug 341](bug-341-changes-starve-a-slow-client.md), which stays, as that bug could keep End-of-RIB and some routes away for ever.

**Who found it.** A tester of that fix.

**How it showed.** One `config apply` let flapping routes through while a client was in the closing pass of its first table. End-of-RIB came 20 to 30 s later, without 24 to 78 of those 200 routes. They followed in later passes. That breaks G13.

**The cause.** The next closing pass goes on where the last was left, although that one ran under the former rules. The judge in `export/tests/world/judge.rs` was loosened to allow this, and must be made strict again with the fix.

**The fix.** None has been tried. Beginning again at the first one or two changes would mend it for those, and delay End-of-RIB by as many closing passes.

**The test.** `end_of_rib_follows_every_route_that_the_present_rules_allow` and the case `end_of_rib_follows_old_rules` are expected to fail.
