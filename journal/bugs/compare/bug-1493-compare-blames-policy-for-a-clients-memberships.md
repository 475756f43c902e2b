# Bug 1493: `compare` blamed policy for a client's memberships

**Who found it.** A tester of clients and migration.

**How it showed.** With `--to` a client that has RT-constrain, each route that it had not asked for was a difference.

**The cause.** The session of `compare` is sent all routes.

**The fix.** Routes that the client has not asked for are named as not compared. The first fix skipped too many, which was bug 1521.

**The test.** The case `compare_blames_policy_for_a_clients_memberships.py`.

**The cost.** One request for each such route.
