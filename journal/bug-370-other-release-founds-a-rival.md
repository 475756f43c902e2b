# Bug 370: a node with its first file founded a rival beside a cluster of another protocol

**Who found it.** A tester of the operator's tools.

**How it showed.** A cluster had been grown from one node. That machine got a newer release and its first file, and served alone although the members called it.

**The cause.** A caller that was refused for its protocol left no word.

**The fix.** It is noted as running, if its certificate has its name. That ends a cluster of one, as in [bug 353](bug-353-called-lone-node-serves-on.md).

**The test** is `so_does_one_that_was_once_alone_and_has_begun_to_serve`. The case `other_release_founds_a_rival` needs the earlier program in `OLD_STRATUS`, and so is not in the list.

**The cost.** None.
