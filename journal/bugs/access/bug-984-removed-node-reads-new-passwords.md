# Bug 984: a removed node kept its rights on an open upgrade connection

**Who found it.** A tester of access.

**How it showed.** After "n3 has left", a connection with its certificate was given a password that had been set since.

**The cause.** Membership was judged once for each connection, and without a read index.

**The fix.** It is judged before each request and again before the reply, on a node that has had a read index within the last second.

**The test.** The case `removed_node_reads_new_passwords`.

**The cost.** Two calls to the control thread for each request, and at most one more read index each second for a connection, which may fall into the pause.
