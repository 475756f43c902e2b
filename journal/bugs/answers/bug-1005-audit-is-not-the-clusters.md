# Bug 1005: the audit trail had another cluster's commands, and lacked one of its own

**Who found it.** A tester of saved state and the operator's procedures.

**How it showed.** A test bench's folder brought its trail to every node. An entry from behind a healed partition was lost when its node was replaced.

**The cause.** The file did not say whose it was, and a node that had missed an entry was never told again.

**The fix.** The file names its cluster and that cluster's history. It is set aside unless one of them is the present one's. A node remembers whom it could not
tell, and sends them its trail once they are in service.

**The test.** The case `audit_is_not_the_clusters`, and `an_entry_from_behind_a_partition_is_spread_unasked`.

**The cost.** A node sends its whole trail to each other one after a start. A file of 0.2.0 is judged by the `state` beside it, and believed if there is none.
