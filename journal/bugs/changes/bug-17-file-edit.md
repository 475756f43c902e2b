# Bug 17: a draft in the file was in force after a loss of power

**How it showed.** In a cluster that had never had an `apply`, an edit of the file that nobody applied took effect when all nodes restarted
(`file_edit_takes_effect`).

**Cause.** A saved version 1 yielded to the file, on purpose, although the documents said otherwise.

**Fix.** Any saved record wins over the file, and a node whose file differs from a saved version 1 says so in its log. The record of a cluster of one
still yields to a file with several nodes, which is how such a cluster grows.

**Test.** `an_edit_of_the_file_changes_nothing_once_a_cluster_has_run` in `cluster/tests/faults/generations.rs`. It replaces a test that asserted the
bug.

**Cost.** A mistake in the first file is mended with `config apply`, or by emptying the data folders, and no longer by a restart.

**A second reader** compared the two tests. The old one asserted what the documents deny, and the new one is as strict about the opposite.

**A second reader** edited the file during an upgrade from format 2, on one to five nodes, also with one disk empty or corrupt, and with no `apply` ever made. The draft never took effect.
