# Bug 169: a node that skipped a change of export policy went back to the one before

**How it showed.** In a unit test of the export stage. One change stops a leak, and the next alters import. A node that is shown only the second still lets the route out, until its shard has been read again. That breaks O14.
The way there was worked out, and not seen on real processes.

**Cause.** While import rules change, older decisions are exported by the last rules of their own policy version, so a node must see every configuration, or know that it has not. It forgot its rules only when a snapshot replaced
its Loc-RIB. A snapshot that skips no decision comes as a plain map. That takes a node which is cut off while routes are quiet and 12 MiB of configurations go through the log, and which returns just as import has changed.

**Fix.** Export also forgets its rules when one map both skips a configuration and begins a policy version.

**Test.** `a_node_that_skipped_the_last_export_rules_of_a_version_does_not_use_earlier_ones`. It fails without the fix.

**Cost.** Such a node stays out of service until the change is over, like one that has restarted during it. No format changes.

**A second reader** found no hole, and saw the test fail with the fix undone. No rules were forgotten this way in 500 seeds of the simulator, which all passed, so only the unit test covers the fix. The rest was only read.
Quick changes and rollbacks do not set it off: each raises the version by one and has a map of its own, and no queue between the log and export merges maps. Only a snapshot skips one, and whoever logged the change of import has seen the configuration before it.
A node stays out only while another is in service, and deciding needs no export rules, so the change can end. The cost has one more part: a node that is still in service when such a snapshot comes stays so,
and its sessions are sent no changes until the change of import is over.
