# Bug 336: A peer that is slowed for its markers is then closed for the burst that the slowing made

**Who found it.** A tester of the fix of bug 296.

**A mild regression of 61f1180e.**

**Promise.** B1: "No established session is reset, NOTIFY'd or timed out when any single node crashes, pauses or restarts". standards.md: "A peer that ends more routes than its limit faster than we free them is slowed." Its next sentence allows the close after "one burst", but the peer sends none.

**Trigger.** Six peers with a `max_prefixes` of 1,000 each send 900 new prefixes, BoRR and EoRR, every 10 ms. One node is paused three times for 0.25 s.

**Seen** on 1ebbe7dd: 6 of 6 get Cease 6/1 and a hold-down of 300 s, in 3 runs of 3. At ccc9f07b: none (1 run). Control, with withdrawals instead of markers: none (1).
With no pause, sessions ended in 2 runs of 7, on busy cores. At 20 tables a second, a kill (3 runs) or a pause (1) ended none.

**Cause (read).** While `outruns_purge` or a pause keeps input waiting, the tables pile up in the peer's socket. They are then acknowledged together, and ten of them (37 KB) pass `most_with_dead`.
The limit could allow for as many routes as one grant of credit can hold, which bounds memory too.

**How ordinary.** Rare: it takes a small limit, and a peer that replaces its whole table some hundred times a second. Only that peer suffers.

**The fix.** Once a peer has sent a marker on its connection, its credit is at most 4 KiB and two bytes for each prefix of its limit. The routes in so much input stay within the limit on dead ones, so the rest waits behind the window.

**The test.** `but_input_that_has_waited_for_a_takeover_is_not_taken_as_one_burst`, and the case `slowed_peer_is_closed`.

**The cost.** A peer with a small `max_prefixes` is paced more tightly after a refresh or a graceful restart: with a limit of 1,000, to 6 KB in each trip of a marker.

**What is left.** A burst before the first marker has taken effect is judged as before.
