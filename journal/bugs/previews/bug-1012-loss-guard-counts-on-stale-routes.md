# Bug 1012: previews and searches took long-lived stale routes for fresh ones

**Who found it.** A tester who checked a record against every promise.

**How it showed.** `config diff` said "No route changes", and the change took 100 of a client's 100 prefixes. `show route --all --community llgr-stale` found nothing.

**The cause.** Stale routes are stored as they came. The feed marks them as it reads them, and an excerpt did not.

**The fix.** An excerpt says which rows lack the mark, and the API's thread adds it with the feed's own function. All readers that run import get their routes from `Api::before_import`. Only `show route --from` and BMP read them as they came.

**The tests.** `import_is_shown_long_lived_stale_routes_with_their_mark`, in the API's tests of the loss guard, fails without the fix. The case is `loss_guard_counts_on_stale_routes.py`.

**The cost.** One byte for each route of an excerpt.

**Not chosen.** Marking on the routing thread would parse attributes there, and would need a second kind of question.
