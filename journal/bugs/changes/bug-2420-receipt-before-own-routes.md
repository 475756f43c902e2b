# Bug 2420: a receipt comes before a new cluster has decided its own routes

**How it showed.** After a restart of all nodes, `wait --index 0` returned while none of 9,000 own routes was decided, in six restarts of six.

**The cause.** A receipt waits for the shards' statements of a policy version. A generation's first version is in force from the start, so nobody states it.

**The fix.** Under that version, the Loc-RIB must have a decision for each own route. A shard takes those as it is acquired, so any decision for the prefix has weighed ours.

**The test.** `receipt_after_a_restart.py`.
