# Bug 675: one large round made a busy cluster wait 160 ms for a dead node

Mended. Around the leader's death the p99 was either 64 ms or 192, which is the dead interval and a takeover.

**The cause.** A full link makes heartbeats late, so the leader allowed neither suspension nor an early election for 2 s after any round had exceeded a link's credit. Credit is taken back
when it is not used, and on 16 nodes it then is 17 KB. So one such round was enough on the fastest NIC.

**The fix.** A full link counts only if no recent commit has shown a rate at which the largest recent round leaves in 9 ms (`leader/headroom.rs`).
The first try left a long configuration's pieces out of a round's size, and `narrow::a_long_configuration_...` failed.

The test is `spikes_on_a_fast_nic_do_not_make_anybody_wait_for_a_dead_node`.
