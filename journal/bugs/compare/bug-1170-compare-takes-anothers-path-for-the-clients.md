# Bug 1170: `compare --to` took another's path for the client's own

**Who found it.** A tester of the fixes to previews, `import` and `compare`.

**How it showed.** It reported a difference that was none, and missed one that was real, when the client passed an upstream's route on.

**The cause.** The fix of bug 1062 removed every path of the other's that had the client's next hop or ORIGINATOR_ID.

**The fix.** Both ORIGINATOR_ID and the earlier CLUSTER_LIST must be the client's. And such a path is left out only after equal paths have been paired.

**The tests.** `anothers_path_is_not_taken_for_the_clients` fails without the fix. The case is `compare_takes_anothers_path_for_the_clients.py`.

**The cost.** None.
