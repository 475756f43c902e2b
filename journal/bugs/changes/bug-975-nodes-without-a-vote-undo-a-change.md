# Bug 975: nodes that were no voters kept a second cluster, which undid a confirmed change

**Who found it.** A tester of saved state and the operator's procedures.

**How it showed.** A single node was growing to three. It rebooted with a late link and founded a generation alone, while the two added nodes kept a leader. The
two never merged, and after its next crash the first node joined the stale one.

**The cause.** Every process that had caught up got a vote in the log, whether or not its node was among the voters of the record. And a member that had a
leader never gave way to a later generation.

**The fix.** A process enters the roster only once the earlier voters have saved that its node is a voter (`State::may_vote`). Until then it is a learner, and
takes no work. The roster can still lag behind the voters while new ones copy the table, so a member now also ends its generation when it hears an established
successor that has a leader (`why_succeeded`).

**The test.** `nodes_that_are_no_voters_keep_no_cluster_of_their_own`, `a_leader_gives_way_to_the_generation_that_has_succeeded_its_own`, and the case
`nodes_without_a_vote_undo_a_change`.

**The cost.** An added node does not serve while it or most other nodes cannot save, or while the first node's file says `standalone = true`. Two older tests
expected it to, and now expect the opposite.

**Wrong guesses.** To let such a node serve without a vote. It would hold replicas, and the failure detector takes no node out for a fault that most nodes
share, so its death could still stall the sessions.
