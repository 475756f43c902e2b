# Bug 1011: `cluster recover` and `cluster create` did not say where they had kept the old state

**Who found it.** A tester of saved state and the operator's procedures.

**How it showed.** The runbook refers to the file that the command names, and it named none, not even a damaged one.

**The cause.** The names went to the log, which only `stratus run` has.

**The fix.** The command's answer has them, and says if the state was damaged.

**The test.** `the_earlier_state_is_named_and_so_is_its_damage`, and the case `recovery_does_not_name_the_kept_state`.

**The cost.** None.
