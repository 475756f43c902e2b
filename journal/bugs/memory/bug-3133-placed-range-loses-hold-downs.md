# Bug 3133: a range that is placed by its update group forgets its hold-downs

**Open.**

**Who found it.** A tester of limits.

**How it showed.** After 1,491 addresses had passed `max_prefixes`, the first 20 had sessions again within 15 s. Raising `max_sessions` also left 3,000 sessions on one node.

**The cause.** By reading: A slot keeps 256 hold-downs, which assumed 251 slots. `slot_plan.rs` sizes a range by its first `max_sessions`.

**What is left.** No fix has been tried. The proposal: Bound hold-downs for each entry, and hash every large range.

**The test.** `placed_range_loses_its_hold_downs.py`, which is expected to fail.
