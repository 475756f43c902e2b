# Bug 313: LOSS counts a burst of lost heartbeats as one

**Who found it.** A tester of the clients.

**Promise.** G35. docs/commands.md: `LOSS` is "the share of its last 128 heartbeats that did not reach the node that answers", and so is `stratus_link_loss_ratio`.

**Trigger.** nftables drops three in a row of every twelve datagrams from one node.

**How it showed.** 25% were dropped, and LOSS said 9 to 10%. 3 runs of 3. The control, which drops one in four, said 25%.

**The cause.** `LinkQuality::loss` (crates/cluster/src/health.rs): "Several in a row count as one". That suits the detector, but the API and the metric show the same number.

**The fix.** The meter also keeps the fate of each of the last 128 datagrams, and the API and the metric show that (`LinkStats`). The detector still counts a run as one.

**The test.** `a_run_of_losses_is_shown_in_full_and_judged_as_one` in `links/meter.rs`, and the case `loss_in_bursts_is_understated`.

**The cost.** After an outage the figure is high until 128 more datagrams have come, as documented.
