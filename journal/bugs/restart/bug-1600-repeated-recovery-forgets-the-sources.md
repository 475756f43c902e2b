# Bug 1600: a repeated recovery forgot the sources

**Who found it.** A tester of the operator's tools.

**How it showed.** A recovery was repeated on the right node, or a restore was run twice or on a rebuilt machine. A client with graceful restart then got End-of-RIB before a range's source was back, and dropped its routes.

**The cause.** The fixes of bugs 1454 and 1525 deleted `peers`, `roas`, `costs` and `producers` for any other id, also that of the cluster which the new one carries on. Only the node that ran the command once kept them.

**The fix.** Those files stay if the disk has the same history as the new cluster, which is the rule of the audit trail. A node must decide that before it hears any other, when it has only the id in its file.
So a restore or a recovery derives 24 bits of the new id from the other 40, which are random, and from the history's id. The command and a starting node call one function.

**The test.** `what_was_learned_outlasts_repeated_restores_but_no_other_history`, and the case `repeated_recovery_forgets_the_sources.py`, also with `HOW=twice` and `HOW=rebuilt`.

**The cost.** Two clusters of one history draw the same id once in 2^40 times, not 2^64. A bench that was made from the cluster's own backup has its history, so its files count in a cluster that was itself restored, as they did in 0.2.0.

**Wrong guesses.** To derive the id from the source's. A backup from before a hand-over is of another cluster than the disks are.
