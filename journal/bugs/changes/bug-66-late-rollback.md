# Bug 66: restarts set back the clock of `--confirm-within`

**How it showed.** With the nodes restarted in turn, a change that had 20 s stayed for 37 (`late_rollback`).

**Cause.** Each process counted from when it first saw the change.

**Fix.** Hellos carry the age of the configuration, and each node takes the greatest that it hears. If no process that knew it is left, the nodes go
by the time of day at which the change was made. A wrong clock can then make the rollback early, but no later than it was.

**Test.** `the_age_of_a_configuration_outlasts_a_restart_of_each_node` in `cluster/tests/faults/durability.rs`.

**Cost.** A hello is some ten bytes longer.

**A second reader** read it for a node that joins late and for a restart of all, and ran the case again. It held.

**A second reader** restarted two and four nodes in turn, with the record saved again between (`restarts_and_drains_do_not_put_off_the_end_of_a_trial`), and upgraded real clusters by a full stop
during a trial of 20 s. Those were rolled back after 20.7 to 21.7 s.
