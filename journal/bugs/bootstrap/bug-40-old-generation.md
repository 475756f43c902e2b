# Bug 40: a node stayed in an old generation

**How it showed.** One node of five was cut off. The others formed the cluster anew, and removed two of their number. After the heal the first never
joined (`stuck_in_old_generation`).

**Cause.** It and the two removed nodes would have been a quorum of its generation, and a silent node proves nothing.

**Fix.** A stamp proves it. A member without a leader starts afresh when it hears of a record that a later generation has made.

**Test.** `a_node_leaves_its_old_generation_although_its_fellow_voters_were_removed` in `cluster/tests/faults/durability.rs`, also with the others
waiting to form a cluster.

**Cost.** None.

**Wrong guesses.** That another node has a leader in another generation is no proof. It may be the old leader, just woken.

**A second reader** looked for a stamp that would make a member leave a living generation, found none within one bad disk, and ran the case again. It held.

**A second reader** cut off one or two of four to seven nodes while the others formed anew once or twice, removed one, and restarted with full disks. All joined after the heal.
