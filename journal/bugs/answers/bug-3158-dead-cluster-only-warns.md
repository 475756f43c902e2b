# Bug 3158: with all nodes dead, the shipped alerts only warn

**Open.**

**Who found it.** A tester of the manual.

**How it showed.** A real Prometheus fired only `StratusNodeUnreachable`.

**The cause.** By reading: The critical rule needs a living node to export its metric.

**What is left.** No fix has been tried. The proposal: Add a critical rule for a job in which no node reports a majority.

**The test.** `dead_cluster_raises_no_critical_alert.py`, which is expected to fail.
