# Bug 985: a cluster told its id to nodes that it did not have

**Who found it.** A tester of access.

**How it showed.** After a recovery without n3, `upgrade check` with n3's old file and key printed the new id.

**The cause.** Any certificate of the authority got the whole status. The id was also in the refusal of a caller with another id, and in the hello with which
members call removed nodes.

**The fix.** Strangers get only the duty and the attempt, which a shadow needs. No hello or refusal has the id: the caller sends keying material of the TLS
connection, exported with the id as its context.

**The test.** `a_caller_that_may_not_join_is_told_why`, and the case `removed_node_learns_the_new_id`.

**The cost.** A node with a wrong id logs that the other belongs to another cluster, but not to which.
