# Bug 979: a recovery on a node that had missed a growth lost confirmed changes

**Who found it.** A tester of the manual's caveats.

**How it showed.** n0 was off while the cluster grew by n3 and n4 and a peer was disabled. A recovery on n0 made a cluster of n0 alone, which served that peer.
n3 and n4 did not say that they had more.

**The cause.** The command was told only which nodes are gone, and the new cluster heeded no node that it did not list.

**The fix.** `cluster recover --with` names the survivors, and refuses if the disk lacks one. It is required if the lost nodes are a majority; otherwise
a listed survivor has saved the growth, and refuses the new cluster. Should the operator forget a survivor, a node that has no record
of its cluster shows its disk's position in its hellos. A new cluster that was created from an earlier record does not form while it hears that, and tells the
node, which then says that it has saved a newer configuration.

**The test.** `a_recovery_without_a_majority_must_name_the_survivors`,
`a_recovery_from_before_a_growth_is_refused_by_a_survivor_that_it_does_not_list`, `a_recovery_is_refused_on_a_disk_that_lacks_a_survivor`, and the
case `recovery_from_before_a_growth_loses_changes`.

**The cost.** The command in the runbook of 0.2.0 is refused, and says what to add. Nothing less would do. In one history, n1 and n2 are lost, and n0 is all
that is left. In another, they have first added n3, which is off. n0's disk, its file and the network are the same in both, so only the operator can tell them apart.

**Wrong guesses.** To leave `--with` optional: a survivor that started over 2 s late found the cluster serving.
To have a serving cluster stop when it hears such a survivor. A machine that is started weeks later, just before it is added, would then end
every session.
