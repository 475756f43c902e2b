# Bug 3006: a change of policy crawls through the routes of one origin

**Mended.** It was new in 0.3.0.

**Who found it.** A tester who followed the leads of others.

**How it showed.** 50,000 routes of one origin AS, each with 600 bytes of its own attributes, went to 24 prompt clients with a policy each. After one change of policy under 300 updates a second, 10,000 to 20,000 were still wrong 30 s after the input went quiet (P3).

**The cause,** by a profile. One origin is one bucket, whose pages have up to 32,768 rows in no order. A step sent a small part of such a page, but to find its cut it listed, sampled and sorted all that was left.

**The fix.** Positions inside a bucket are hashes, so they lie evenly. Once a step has been cut there, the group's next is cut by its width, and lists only its own rows (`export/slivers.rs`). It still hashes each key of the page, but once and not twice.

| | all routes are right after | processor time of three nodes |
| --- | --- | --- |
| with [turns that end by time](../../turns-by-time.md) alone | 37 s | 137 s |
| with cuts by width | under 5 s | 32 s |

These are single runs on four busy cores.

**The tests.** `bug_3006_a_step_in_a_crowded_bucket_costs_what_it_sends` in `crates/rib/tests/long_turns.rs`, and `one_origin_makes_a_policy_change_crawl.py`.
