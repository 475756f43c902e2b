# Bug 1123: a clock at 1970 kept the cluster from forming

**Who found it.** A tester of the operator's tools and of losses of power.

**How it showed.** That node found every certificate not valid yet.

**The cause.** Our certificates are valid from 1975.

**The fix.** The links verify certificates by a time no earlier than that.

**The test.** The case `clock_at_1970_bars_the_cluster`.

**The cost.** None.
