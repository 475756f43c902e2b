# Bug 404: a rollback forgot its dry run once the history had dropped that version

**Who found it.** A tester of the operator's tools.

**How it showed.** With 2.4 MB of configuration, two changes after a dry run were enough. The rollback then undid another change than had been shown.

**The cause.** Notes were looked for only under the versions that the history still listed.

**The fix.** A note that is older than all of those counts too, so the rollback is refused. The history has a random id, and the note holds that.

**The test** is `a_dry_run_counts_after_the_history_has_dropped_its_version`, and the case `dry_run_is_forgotten`.

**The cost.** A dry run that was never followed up, however old, makes the next such rollback need a new one. The history has one key more.

**Wrong guesses.** That its time would tell such a note from another cluster's. The tutorial's check then had a rollback refused, for a dry run that the account had once made elsewhere.
