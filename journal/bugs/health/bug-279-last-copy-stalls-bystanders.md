# Bug 279: A sick node that holds one last copy is kept for 10 s, and sessions on healthy nodes time out

**Who found it.** A tester of faults and limits.

**Promise.** docs/guarantees.md, P1: "no established session ends ... **It assumes** that a majority of the nodes is left and connected, each to each, and that the
session has a whole copy on one of them." And: "While all copies of some sessions are out of reach, which takes three nodes, the majority waits only for what can depend
on them." The table's row for "sessions that have sent no route" says that the other peers see "An ordinary failover". P5: "The majority goes on, as far as it has a copy of every session."
P8 does say "The holder of a last copy is given 10 s longer", but not that other sessions pay for that, and 10 s is longer than the brief's hold time.

**Trigger.** Seven nodes with no zones, hold time 9 s. The way between n0, n1, n2 and the other four loses its large packets (a wrong MTU on one uplink). One client, which
sends no route, has its three copies on n0, n1 and n2.

**How it showed.** Two of the three are taken out after about 2 s. The third stays in service for 10 s more. Every session that has it as a *standby* commits nothing meanwhile, so is sent no
KEEPALIVE. 6 of 18 sessions ended by their peers' hold timers after 9.1 to 9.3 s. All six are owned by n5 or n6 of the healthy majority, and three of them have two copies there. 4 runs of 4.
`CONTROL=1` has the same fault without that one client: all three nodes go together and no session ends, 2 runs of 2.
Clean cuts can do the same: with n0, n1, n2 cut from n3, n4, n5 and n6 as a bridge, n2 was kept for 12 s and 11 of 19 sessions ended, in 1 run of 2 (it depends on which side is blamed).
If the three are wholly deaf, the heartbeat connections' timeout of 2 s rescues the others.

**The cause.** `judge_the_sick` in crates/cluster/src/speed/detector/mod.rs: `can_be_spared` is false for `GIVE_UP_AFTER` for the node
that would be the last of a copy set. It stays a standby of other slots, and keeps its shards, and `Followers::committed` waits for every standby. To take it out would not lose
the last copy: it would be the slot's owner out of service, or a reserve, and `Duties::give_up` waits 10 s for those anyway.

**Elsewhere.** `deaths::missing` has the same exception for a deaf node (`is_last_copy`), and `links::worst` (`is_spared`) blames the other side for it. The same wait applies to a stuck or lagging worker.

**The fix.** A node that stalls others, by its links or a stuck worker, goes whether or not it has a last copy. Its copy stays whole as a reserve. It keeps its 10 s more: the leader waits 20 s for it (`waits::limit`).
A last copy that only lags, or is slow or lossy, is still spared. [Bug 327](bug-327-last-copy-goes-in-and-out.md) has how it returns.

**The test.** `a_last_copy_holds_up_no_other_session` in `tests/faults/patterns.rs`, and the case `last_copy_stalls_bystanders`. Three rows of the detector's table asked for the wait in service, which was the bug: "a sick zone has", "a last copy is stuck" and "and stays so".
They now ask for the removal, and the new test checks that the sessions are kept for as long as before.

**The cost.** While a last copy with routes is out, withdrawals and its old shards wait, as P1 says of any. That is up to 20 s, as it was in all before.
