# Bug 1374: one failover let a second cluster form

**Who found it.** A tester of the fixes to upgrades, recovery and `import`.

**How it showed.** A cluster without `--shadow` waited, formed while a serving node paused, and reset all sessions.

**The cause.** The guard of bug 993 gave up after half a second of silence.

**The fix.** Once it has heard another cluster, it needs 10 s of silence.

**The test.** `one_failover_lets_a_forgotten_shadow_form.py`.

**The cost.** A new cluster forms that much later after the old one is stopped. A longer outage still lets it form.
