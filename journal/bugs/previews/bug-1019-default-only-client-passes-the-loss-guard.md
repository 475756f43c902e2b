# Bug 1019: the loss guard let a peer lose all its routes if they were few

**Who found it.** A tester of the manual's caveats.

**How it showed.** A typo left 20 of 20 default-only clients with no route.

**The cause.** A loss of ten prefixes or fewer was never large.

**The fix.** The loss of all is always large.

**The tests.** `the_loss_of_all_routes_is_large_however_few_they_are`, in the API's tests of the loss guard, fails without the fix. The case is `default_only_client_passes_the_loss_guard.py`.

**The cost.** Such a change needs `--allow-loss`.

**Not covered.** A client that holds two default routes can still lose one of them.
