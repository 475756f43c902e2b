# Bug 204: a change ended every node that could start no thread

**How it showed.** With EAGAIN injected into `clone`, as at a limit of tasks, `config apply` ended the node. All nodes get the same question, so one change could end all that are at such a limit.

**Cause.** A node parses a new configuration on a thread that Tokio starts for it. Tokio panics if it cannot, and a panic ends the process.

**Fix.** That one panic is caught, and the node gives no answer, like one that is slow. Its worker parses the change when it commits. The only other thread that starts late, for the history, could fail already.

**Test.** `a_thread_that_cannot_be_started_ends_no_process` asks for a stack that cannot be had. Without the fix its process exits.

**Cost.** Such a node's worker is held up for the parsing, and the node cannot refuse the change beforehand.

**Wrong guess.** That one thread could be kept for this. It would also keep the pages of each old configuration.

**A second reader** repeated it on real processes, with two sessions. With the fault on one node of three, and on all, each such node ended at the first `apply` before the fix. Now none did, nor a cluster of one with ENOMEM:
seven changes, a rollback and an unconfirmed change with its own rollback all reached the client, and so did later ones once threads could be had. With the fault on all, changes of 1 MB took no node out,
and no session ended when each node was paused in turn during a change. That the history's thread may fail was only read: its sessions are then sent their tables again.
