# Bug 1175: the preview ranked memberships unlike export

**Who found it.** A tester of the fixes to previews.

**How it showed.** For a policy that took all 20 memberships from a core, `diff` said that no route changes, and an unforced `apply` succeeded. No release had this.

**The cause.** The fix of bug 909 ranked memberships for each group in export alone.

**The fix.** The preview ranks them in the same way (3e60a60a).

**The tests.** The tester's script failed before that commit, and passes since. The case is `hidden_membership_passes_the_loss_guard.py`.

**The cost.** None.
