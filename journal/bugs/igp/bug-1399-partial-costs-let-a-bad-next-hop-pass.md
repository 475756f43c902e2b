# Bug 1399: partial costs let an unreachable next hop pass the loss guard

**Who found it.** A second tester of the fixes in the IGP and RPKI.

**How it showed.** An import policy set one, and took all routes once the last producer was back.

**The cause.** The fix of bug 1331 covered only `[igp]`.

**The fix.** No change to the table can be previewed while producers are awaited.

**The test.** `partial_costs_let_a_bad_next_hop_pass.py`.

**The cost.** Those need `--allow-loss` until then.
