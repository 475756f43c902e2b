# Bug 213: the lone survivor of a recovery overwrote the only copy of every change

**Who found it.** A tester of disks and recovery.

**How it showed.** The survivor of five rebooted just as four empty machines started. They founded a cluster from the file, and it joined and saved their record over its own.

**The cause.** `Disk::keep` replaced a record without comparing the two. Stamps could not have shown it either, as each first start counts anew.

**The fix.** Only a descendant replaces a saved record. A record has a *lineage*: a hash of the configuration that it began with, and each generation that changed it, with the number of changes.
`Disk::poll_save` compares lineages. Any other file gets a second name first, and if that fails, nothing is saved. Unless the new history has its very version, its last confirmed text is written
beside it, and `show cluster` names the `config apply` that puts it back, until that has been run or the file deleted.

**The test.** `a_survivor_keeps_its_record_if_…`, `only_a_descendant_replaces_a_record_…`, `a_displaced_record_is_kept_with_a_text_…`, and the model of lists, which finds this story by itself when a save keeps nothing.
The case `survivor_is_overwritten` is stricter than it was: it now also runs the command that `show cluster` names.

**The cost.** The lineage goes at the end of format 4, so the release before reads the new disks. The summary has a field more, and the nodes a question more.
Until the command is run, the file's configuration is in force: four empty disks look just like a first start. The notice was at first [not shown](bug-398-missing-is-silent-while-down.md) while the survivor was down. Drains are not put back.

**Wrong guesses.** To mark a cluster by a secret, and compare ranks within it. A cluster that is founded from old disks has the same mark and may reach a higher rank. To put the better record in force unasked would let any foreign disk change a running cluster.
And our first try gave no notice if the new history had the same text, which hid a confirmed rollback (`so_is_one_that_has_undone_a_change_…`).

**A tester** found two pieces of false advice. The record of a cluster of one that has grown cannot be applied, so it is kept with only a warning in the log.
So is one from before the upgrade, with lower numbers, which the history no longer reaches: without a lineage nothing more can be told of it.
