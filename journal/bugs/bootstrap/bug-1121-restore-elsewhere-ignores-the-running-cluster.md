# Bug 1121: a restore on spare machines went ahead beside the running cluster

**Who found it.** A tester of the operator's tools and of losses of power.

**How it showed.** All sessions were reset when the spares started.

**The cause.** A node counted as staying by its name alone, so its old address was not tried.

**The fix.** That of [bug 980](bug-980-recovery-ignores-the-second-address.md).

**The test.** The case `restore_elsewhere_ignores_the_running_cluster`.

**The cost.** None.
