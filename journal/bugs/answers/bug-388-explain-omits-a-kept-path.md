# Bug 388: `explain` left out the best path while a change was under way

**Who found it.** The author, who tried a lead that had only been read.

**How it showed.** One change disabled a peer and altered another's import. `show route` still had the first's path, as its shard had not had its turn, and `explain` had no path at all.

**The cause.** It had a rule of its own for which paths count, which did not know that a shard keeps those of a session that a change has ended.

**The fix.** It uses the rule of the decision process.

**The test.** `a_path_is_explained_for_as_long_as_its_shard_keeps_it`, and the case `explain_omits_a_kept_path`.

**The cost.** A dump that meets such a path fails, where it used to leave it out.
