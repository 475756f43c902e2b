# Bug 262: `peer clear` says "Cleared", and the peer's session goes on

**Who found it.** A tester of the commands and the API.

**How it showed.** A node was paused while a peer's session was closing. The peer connected to another. As the first woke, it answered `peer clear` with success, and the new session went on (`clear_on_a_woken_node`).

**The cause.** That of [bug 261](../answers/bug-261-woken-node-answers.md): the node took its old map for current, and itself for the owner.

**The fix.** The same proof. The owner that is asked is now the one that the cluster had when the command came, or a later one.

**The test.** `a_node_that_has_only_just_been_cut_off_answers_nothing`, in which the old code says that the peer has no session.

**The cost.** None beyond that of bug 261.
