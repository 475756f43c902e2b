# Bug 979: a recovery on a node that had missed a growth lost confirmed changes

**Who found it.** A tester of the manual's caveats.

**How it showed.** n0 was off while the cluster grew by n3 and n4 and a peer was disabled. A recovery on n0 made a cluster of n0 alone, which served that peer.
n3 and n4 did not say that they had more.

**The cause.** The command was told only which nodes are gone, and the new cluster heeded no node that it did not list.

**The fix.** `cluster recover --with` names the survivors, and refuses if the disk lacks one. The runbook uses it. For the older form, a node that has no record
of its cluster shows its disk's position in its hellos. A new cluster that was created from an earlier record does not form while it hears that, and tells the
node, which then says that it has saved a newer configuration.

**The test.** `a_recovery_from_before_a_growth_is_refused_by_a_survivor_that_it_does_not_list`, `a_recovery_is_refused_on_a_disk_that_lacks_a_survivor`, and the
case `recovery_from_before_a_growth_loses_changes`.

**The cost.** What is left: without `--with`, a survivor that starts over 2 s after the others finds the cluster serving. A cluster of one still tells it that
it has more, and a larger one refuses its call. Its disk keeps the change. Its status then says that its disk may be the newer one, and to repeat the recovery there.

**Why the rest stays open.** Take two histories. In one, n1 and n2 are lost, and n0 is all that is left. In the other, they have first added n3, which is off.
n0's disk, its file, the command's words and all that the network says are the same in both, and n0 must serve in the first. Only the operator can tell
them apart, so the one full fix is to require `--with` whenever `--without` names a majority. That would refuse the command in the runbook of 0.2.0.

**Wrong guesses.** To have a serving cluster stop when it hears such a survivor. A machine that is started weeks later, just before it is added, would then end
every session.
