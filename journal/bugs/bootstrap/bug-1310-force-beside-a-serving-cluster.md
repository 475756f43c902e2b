# Bug 1310: `upgrade force` woke a cluster beside one that served

**Who found it.** A developer, from the fix of [bug 993](../upgrade/bug-993-forgotten-shadow.md).

**How it showed.** With `--force`, the command succeeded although the other cluster ran, and two clusters answered for one address.

**The cause.** It took the operator's word, where `cluster create` also looks.

**The fix.** The node that is asked looks as a new cluster does, and refuses if the address is served.

**The test.** The case `force_beside_a_serving_cluster`.

**The cost.** Half a second. It has the limits of that check: a cluster that is down, or whose answers to pings are filtered, is not found.
