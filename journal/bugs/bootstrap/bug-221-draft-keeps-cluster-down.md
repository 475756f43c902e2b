# Bug 221: a mistake in one node's file kept the cluster from forming

**Who found it.** A tester of disks and recovery.

**How it showed.** A refused draft, or an emptied prefix list, lay on one node of three when the power failed. That node did not start.

**The cause.** `run::open` checked the whole file, and read all that it names, before it looked at the disk.

**The fix.** With a saved record, a node reads only its own entry and its certificates from the file, also past errors of syntax (`OwnFile`). If that fails too, its entry in the saved configuration counts.

**The test.** `a_saved_record_is_enough_to_start_…`, and the case `draft_keeps_cluster_down`.

**The cost.** A broken file now shows only as a warning.

**Wrong guesses.** Our first fix let a mistake in another node's entry discard the node's own (the case `draft_discards_own_entry`). And it took a file that is not TOML for one with one node, so an old disk could found a rival (`typo_founds_a_rival`).
The second guessed too much: from two entries with one name, a lost `[cluster]`, or `[[nodes]]` (`draft_overrides_the_saved_entry`, `misspelt_nodes_found_a_rival`).

**What is left.** A cluster of one stays down after a restart if its file is missing, is not TOML, or holds a draft with more nodes. The last is just how one is grown, and to fall back on the disk would let an old one found a rival. Its log says to take the others out, and its record is not overwritten.

**Why that stays.** A node has three things to go by: its disk, its file and what it hears. Take one with the disk of a cluster of one, a file with three nodes, and silence.
Either the file is a draft, and it should serve. Or the cluster was grown with that very file, this node has its old disk back, and the two others serve beyond a cut. Then it must not, as no one node may found a rival.
All three are the same in both, for any length of time. So they are if the file is missing or unreadable, which is `typo_founds_a_rival`.
It does not help to note on the disk which drafts `config apply` has refused: that refusal is how operators learn to grow a cluster, with the same file, and the old disk may be from after it.
Nor does it help to let the disk win until a flag says to grow, as the old disk would then found a rival with every file. One promise must yield, and a node that is down with a clear message harms less than two routers with one address.

**Closed** by [the cluster's id](../../cluster-identity.md), which replaced the fix above. No rule reads a file's list of nodes. A lone node starts if its `[cluster]` can be read and says `standalone = true`. The test is `a_node_belongs_to_the_id_in_its_file_or_else_to_that_of_its_disk`.
