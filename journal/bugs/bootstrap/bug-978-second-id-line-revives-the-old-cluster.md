# Bug 978: a file with two `id` lines started the old cluster

**Who found it.** A tester of saved state and the operator's procedures.

**How it showed.** After a restore, the new `id` was put beside the old one. The nodes formed the old cluster, and a change that was confirmed there was lost.

**The cause.** An id that could not be read counted as none, and the node fell back on its disk's.

**The fix.** `config::identity_of` finds the id by a scan of lines, also in a file that is no valid TOML or UTF-8, or has the key or heading mistyped. A node
refuses to start if it finds two ids or a garbled one, or cannot read a file that exists. It falls back on its disk only if there is none.

**The test.** `an_id_that_cannot_be_read_is_not_taken_for_none`, and the case `second_id_line_revives_the_old_cluster`.

**The cost.** A node that may not read its file, or whose file breaks off inside the id, no longer starts.
