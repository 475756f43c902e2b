# Bug 3117: timed routes starved every `config apply` that needed a preview

**Mended.** A tester of overload found it.

**How it showed.** A program added a blackhole every 2 s. Five of five `apply --force` failed after their preview, with "is now at version N". Twenty expiries also emptied the history.

**The cause.** A file replaced only the version on which it had been tried, and each route and each expiry was a version.

**The fix.** After its preview a file takes the leader's turn, and its orders are planned again. It is refused only if a setting has changed meanwhile, or if it would undo an order that has.
An expiry is [no version](../../one-model-of-orders.md#expiries), and a full history drops the versions of timed routes first, beyond the newest five.

**The tests.** `bug_3117_…` in `api/tests/loss_guard.rs`, `orders::search` in `control`, and the case `timed_routes_starve_config_apply`.

**What stays.** `route add` is a change, so one between `diff` and `apply` still has the file refused without `--force`.
