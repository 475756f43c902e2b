# Bug 1932: a clone on the peers' segment ended the real cluster

**Who found it.** A tester of [the signed notice](bug-348-new-authority-lets-a-rival-form.md#a-signed-notice-on-the-segment), before its release.

**How it showed.** Three machines were cloned for a test bench, and one node was removed there. The clones were then on the peers' segment for one second.
The real cluster ended its generation, and would have founded none for ten minutes. Without the notice, a client was reset, and the cluster went on.

**The cause.** A removal gives a clone a later secret, and that was all the proof.

**The fix.** The question lists the asker's voters, under the MAC. It is answered only if more than half of them are no voters of the answering cluster. That is what images of removed nodes look like.

**What is left.** A clone that has removed most of the nodes, and has kept the service address, is just what the real cluster is to its images, and still wins. Restart the real nodes once it is off the segment.
A restore or a recovery has other secrets, and a shadow answers nothing.

**The test.** `a_clone_that_has_kept_half_of_the_nodes_does_not_end_the_cluster`, and the case `clone_ends_the_cluster.py`.
