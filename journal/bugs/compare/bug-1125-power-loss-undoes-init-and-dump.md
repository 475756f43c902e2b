# Bug 1125: a loss of power undid `init` and `dump mrt`

**Who found it.** A tester of the operator's tools and of losses of power.

**How it showed.** A key and a certificate were missing, and a dump's name held the dump before.

**The cause.** The files were synced, but their folder was not.

**The fix.** `disk::sync_name` syncs it, and the folders above.

**The test.** The case `power_loss_undoes_init_and_dump`.

**The cost.** A few more fsyncs.
