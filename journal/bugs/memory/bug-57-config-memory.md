# Bug 57: a long configuration passed the budget on all nodes at once

**How it showed.** A file of 17 MiB took nodes with a budget of 256 MiB to between 270 and 490 (`config_memory`).

**Cause.** Parsing takes 25 times the file's length, and the budget knew nothing of it.

**Fix.** 32 times the length of the configuration in force is set aside from the share for routes, so that the next change always has room. A longer file is refused before it is parsed,
if that would be over three quarters of some node's share, or more than its routes leave. So is a budget that is lowered too far for its own file. A rollback is never refused.

**Test.** `a_configuration_that_some_node_has_no_room_to_parse_is_refused`. Only the case shows that the API asks.

**Cost.** Routes have that much less. A budget of 256 MiB takes a file of about 2 MiB, and one of 8 GiB about 150. A budget must be raised before the file that needs it, and not with it.

**Not bounded by this.** The file that a node starts from is not refused, and several changes at once are parsed side by side.

**Wrong guess.** To compare with the resident size. A node that had since filled with routes could then not even be given a larger budget.

**A second reader** read who asks. Only a file does, so `peer disable`, `node remove` and a rollback work under one that is too long, and so does that file with a larger budget. The limit was at first half of the share, which refused the 47 MB of `full-links` at a budget of 3,712 MiB, although they fit.

That still refused files that fit, and [bug 116](bug-116-configuration-and-budget.md) has replaced the rule.
The test's assertion about those 47 MB was seen to fail with half of the share put back.
