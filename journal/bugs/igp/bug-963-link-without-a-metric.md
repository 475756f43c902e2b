# Bug 963: a link without a metric cost nothing

**Seen.** A tester of the connectors found it. After its attribute was discarded, clients moved to the far exit.

**Cause.** The default of 0, meant for a pseudonode's links, applied to all.

**Fix.** A router's link without a metric still connects, at the highest usable one. So does a prefix that is marked as from another area or external.

**Test.** `unreachable_and_missing_metrics_are_not_cheap_ones` in `outside/topology/tests.rs`, and `link_without_a_metric_is_free.py`.

**Cost.** An unmarked prefix without a metric still counts as its advertiser's own, at 0. To drop it would withdraw a living PE's routes.
