# Bug 225: letting one upstream in, and taking the other away once `apply` had returned, withdrew the table

**Who found it.** A tester of changes of the configuration.

**How it showed.** Up to 176,008 of 300,000 prefixes were withdrawn, after `peer disable`, `peer clear` or a Cease (`make_before_break.py`).

**The cause.** `apply` returned when the change was saved, while most shards still refused the new upstream. The operator could not tell when it was through.

**The fix.** `apply`, `rollback`, `peer disable` and `peer enable` return when all shards have stated the new version (`api/configuration/convergence.rs`). After 30 s, or half the time of `--confirm-within`, they say that it is still under way: in the text, with `underway` in the JSON, and with exit status 1. A command that changes nothing waits too, so repeating one waits on. `diff` says whether a change is still under way, also during a trial. `peer disable` is safe even before, by the fix of bug 212.

**The test.** The four in `api/tests/waiting.rs`, and `an_upstream_may_be_disabled_before_the_change_that_lets_another_in_is_through`. Many older tests strike just after `apply` has returned, to meet a change that is under way. So that they still do, the cases, the audit and the lab's scenarios use `--no-wait`, which returns when `apply` used to. `make_before_break.py` does not. As a change that never ends would go unseen so, `history.py`, `meetings.py` and `overlaps.py` ask at their end.

**The cost.** These commands take as long as their change. A script that is not to wait needs `--no-wait`.
