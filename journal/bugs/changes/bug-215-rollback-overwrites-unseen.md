# Bug 215: `config rollback` undid a change that its author had not seen

**Who found it.** A tester of the operator's commands.

**How it showed.** One operator looked at `config rollback 1 --dry-run`. Another disabled a peer, and was told that this was saved. The first then rolled back, and the peer came up again.
Likewise `config confirm` could confirm somebody else's trial.

**The cause.** Only a file had to name the version that its author had seen.

**The fix.** Every change names one, and the node checks it in one place, `settings::propose`. A request that names none counts as made from version 1, as a file does.
"The last change" is another one after any change, so for a rollback without a number even a change that was undone again counts. A confirmation must name the version on trial.

The command line has no file beside which to note that. So the operator's account notes each version that it has made or listed (`cli/seen.rs`). A dry run pins the version that it showed, which also
protects operators who share an account. Without a dry run or `--if-version`, those count as one author: nothing tells them apart.

**The test** is `no_rollback_or_confirmation_acts_on_a_change_that_its_author_has_not_seen`, with `a_rollback_names_the_version_before_the_first_that_was_not_seen` and the case `rollback_overwrites_unseen`.
Four older tests of the API now name the version that they have just made.

**The cost.** A rollback or confirmation from another account or machine first needs `config history`, a dry run or `--if-version`, which `confirm` gains for that.
Scripts that call the API must send `if_version`, or for a rollback `force`. The answer to `cluster recover` gains the change that it made.

**Wrong guesses.** To record each version's author in the history needs no notes. But an author cannot say there that he has looked at another's change, and the dry run would protect nobody.
At first a note that could not be written was passed over in silence, so an account without a home could not confirm its own change (`confirm_needs_a_home`, by a tester of the fix).
Such a note now goes to `/dev/shm`, and if that fails too, the command says which option to give.
