# Bug 1078: long keys of withdrawn routes take every node past its budget

**Found** by a tester of hostile input.

**Seen.** A BGP-LS peer announced and withdrew NLRI of 64 kB. All nodes grew to 470 MiB of a budget of 256.

**Cause.** A standby shard remembers the keys of its last 256 inputs, to decide them first at a takeover. That was bounded in keys, and charged to nobody.

**Fix.** It remembers no key of over 128 bytes. A family then takes at most 10 MiB for this in the whole cluster.

**Cost.** After a takeover, such a route's last change waits for the review of its shard.

**Test.** `a_standby_keeps_no_long_keys_of_routes_that_have_gone`, and `withdrawn_long_routes_pass_the_budget.py`.
