# Bug 370: a node with its first file founded a rival beside a cluster of another protocol

**Who found it.** A tester of the operator's tools.

**How it showed.** A cluster had been grown from one node. That machine got a newer release and its first file, and served alone although the members called it.

**The cause.** A caller that was refused for its protocol left no word.

**The fix.** It is noted as running, if its certificate has its name. While it is heard, a cluster of one does not begin, and nor does any from empty disks.

**The test** is `empty_disks_found_nothing_while_a_stranger_of_another_release_calls`. The cases `other_release_founds_a_rival`, `other_release_pair_founds_a_rival` and `early_node_stops_a_lone_one` need the earlier program in `OLD_STRATUS`, and so are not in the list.

**The cost.** Such a caller keeps those from starting, also if it is in no cluster.

**Wrong guesses.** The first fix also ended a cluster of one that was serving, so a new machine that was started early with an old package ended all its sessions. And it left two nodes with their first file unheld. A lone node that is already serving when the first call comes now goes on.
