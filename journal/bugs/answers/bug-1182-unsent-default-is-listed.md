# Bug 1182: a default route that is not sent is listed as sent

**Found** by a tester of the fix of [bug 919](../export/bug-919-default-points-at-its-receiver.md), which caused it. It was never released.

**Seen.** `show route --to`, `why` and `show peer` said that the next hop of `default_originate` had that route.

**Cause.** They have code of their own for the originated route, which knew no peer.

**Fix.** They now ask `Outbound::own_default_for`, which knows the peer.

**Test.** `unsent_default_is_listed.py`.
