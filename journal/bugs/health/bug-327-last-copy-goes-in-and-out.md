# Bug 327: After its 10 s, the holder of a last copy is taken out and admitted again eight times a second

**Who found it.** A tester of the core.

**Promise.** docs/guarantees.md, P8: "A node that keeps failing is damped: it must be healthy for 0.3 s before it gets its work back, and twice as long after each further failure, up to 20 s." (G34), and "The holder of a last copy is given 10 s longer." (G45)

**Trigger.** Five nodes. n1 and n2 crash, so n0 and n3 each have the last copy of one feed (95 MB). The link between n0 and n3 is cut, and n4, which leads, receives at 20 Mbit/s, so that new copies take long.

**How it showed.** For 14 s nobody is taken out. Then n3 is taken out for its links and admitted again about every 0.12 s, for as long as the script waits: 120 to 136 times in 18 s. Nothing is given up, and a client on n4 has half of its 200 churning prefixes wrong throughout. 3 runs of 3, and one more with an earlier script. `CONTROL=1` (small feeds, copied at once): one node goes, once, and the client keeps up, 1 of 1; likewise in 6 runs without the narrow link, on 5 and 7 nodes.

**The cause.** crates/cluster/src/speed/detector/mod.rs. `judge_the_sick` takes the node out once `overdue >= GIVE_UP_AFTER`. Its slot is then an orphan, so in `judge_return` it `is_awaited`, which waives both the faulty link and `hold_down`, on the ground that "it is the other end of a link that must go". But the other end has a last copy too, so `links::worst` blames the same node again. The complaint's `lasted` has run on, so it is overdue at once. The node is `audible`, so `give_up` never fires.

With a single holder there was no loop (7 nodes, a rack of three cut from three others, or losing large packets to all): it goes after 10 s, is not heard, and is given up 10 s later. Bug 279's fix should not shorten the 10 s without mending this.

**The fix.** No node returns while it has a faulty link to one in service, not even a last copy. Instead the far ends of those links make way for it (`detector/orphans.rs`): each goes as soon as it has no last copy itself, and stays out.
A leader that does not hear it steps down, once. A last copy that was taken out for holding others up is damped, but for a second at most: with the full damping, a tester's flapping link ended its sessions (the case `damped_last_copy_times_out`).

**The test.** `two_last_copies_that_are_cut_apart_do_not_go_in_and_out` and `last_copies_on_both_sides_of_a_cut_are_served_in_turn` in `tests/faults/patterns.rs`, and the case `last_copy_goes_in_and_out`.
The table's row "sessions wait for it" admitted a last copy across a cut, and left the other end to the next verdict. New rows now ask for the same end in the other order.

**The cost.** Of two last copies that are cut apart, one waits until the other's sessions have been copied, however long that takes, and withdrawals wait with it. It is heard, so it is not given up (I15).
