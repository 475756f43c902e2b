# Bug 850: between sites, one late echo stopped the log for over a second

**How it showed.** In a traced `load` of `kestrel-sites`, no round was appended for over a second, and proposals took up to 1.9 s to commit. The least credit of the log's links stayed at 17 KB, which is a fifteenth of 256 KiB.

**The cause.** For 2 s after a very late echo, a link that has run dry starts again with its [share of the card](../../link-credit.md#the-log). It counted as dry whenever nothing was in flight.
A far link's small window leaves in one go, and all its echoes return together. So it was cut back at every round trip, and a round of 1 MB took 60 of them. The leader appends nothing while a link is that late.

**The fix.** A link is not dry while a message waits for its credit.

**The test** is `a_far_link_with_a_backlog_earns_credit_after_one_late_echo` in `links/pipes.rs`. [Figures](../../far-bursts.md#the-load).
