# Bug 456: under attack, restarts and changes of policy, bystanders are sent routes twice

**The repeats went with [the exact export](../../exact-export.md):** eight runs of the attack on 0.2 had none. The attack still fails, for [bug 497](../sessions/bug-497-growers-get-bystanders-closed.md), which has those runs.

What follows is about 0.1.0. One of the fixes since `c5913ee` caused it, or made it far likelier.

**Who found it.** The author, in the last run of the whole audit, which had not been run since those fixes began.

**How it showed.** In `all-at-once: growth` peers fill the memory, two nodes of five restart, and policy changes twice. Bystanders got 860 to 10,000 announcements that changed nothing (P1).
That was so in three runs of four on a machine that was not starved, one of them with `9ba22774`. `c5913ee` passed four of four. Its tables were right after 0.6 to 1.6 s, and the newer programs' after 0.6 to 8.7 s, under unlike loads.
No session ended in those runs, and no route was wrong. On a starved machine both fail, and bystanders are closed.

**The cause** is not known. The attack has changes of policy, so it may be [bug 195](bug-195-given-up-pass-is-sent-again.md) made likelier.

**The fix.** None was tried. The next step is to search the commits with this case.

**The test.** The case `repeats_under_attack` is expected to fail. The audit is unchanged, so `make audit` can fail for this.

**The cost.** None.

**Run again** after the fixes that followed 0.2.0: two whole runs of the attack on four busy cores had no repeat, and a third was cut short. Both failed for lateness, which is bug 497.

**Closed.** Three more runs with protocol 19, on four cores, had no repeat. Two of them were late, which is bug 497. The case must now pass.
