# One quiet barrier: the only proof that a route may go

## The problem

A barrier shows that each source's true state is among those that the shard saw while it ran. It does not show which of them went
together. We had the shard hold changes back, so that each would be decided, and let export search the history for a hidden decision that had passed. Bugs
[210](bugs/upgrade/bug-210-hand-over-behind-a-hidden-backup.md), [237](bugs/deciding/bug-237-outranked-path-leaves-no-trace.md), [240](bugs/deciding/bug-240-held-back-paths-step-back.md),
[243](bugs/deciding/bug-243-ended-path-after-a-read.md) and [244](bugs/deciding/bug-244-hidden-flapper-holds-a-withdrawal.md) were holes in that, and
[238](bugs/deciding/bug-238-hidden-paths-cross.md) showed that no queue in the shard can do it.

## What we do

[The architecture](../docs/architecture.md#withdrawals) has the rule. All input is applied at once, in order. A route is proven by a barrier
during which it had no input that counts, and by nothing else. Each shard reports on its own, when its decisions are proven or replaced.

A peer could starve that by flapping, so a shard's owner can have input held. **No answer rests on a hold.** It only makes a quiet barrier likely.
A session that ends in a hold, a node that enters service and has not heard of it, a lease that runs out and a clock that is wrong
all do the same: some route has input, and waits for the next barrier.

## What else was weighed

| option | why not |
| --- | --- |
| Take all that the shard has in a hold for a true state (built as a trial). | It saves one barrier. But then leases, FINs, resets and nodes that enter service are all part of the proof. |
| Hold all peers, always (the same trial). | One flapping prefix would delay every peer's ACKs for a fifth of the time. The flapper alone nearly always does. |
| Have a shard stay out of a report if any route had input (the same trial). | In a flood of tied paths every shard always has one. A report now waits only for the routes in doubt. |
| Decide a flapping route at once, and prove it afterwards. | Its decision has been replaced by then, and a slow client never meets one that has passed. |

## The cost

- A prefix that keeps changing reaches clients one barrier later, or one hold later if it changes faster than that. It is 200 ms at most.
- A peer that changes a prefix faster than a barrier has its ACKs held for up to half the time, a few milliseconds at a time.
  Peers that take turns at that, or are evicted again and again, can have everybody's held for a fifth of the time.
- A path that comes and goes between two decisions is no longer advertised.
- Loading 4 million paths on four nodes took about a fifth more processor time than at c5913ee, together with all other changes since.
- A batch has one more kind of section, and the feed one more message. Both are in version 7 of the protocol.

## What is left

If a barrier takes over 1.6 s even with all input held, no hold is long enough for two. A route that also flaps is then not withdrawn until it rests.

Beside hostile flappers a hidden withdrawal takes longer than P2's 30 ms: [bug 333](bugs/export/bug-333-flappers-delay-hidden-withdrawals.md).

## What an attack found

A pool of sessions that reset in turn kept withdrawn routes alive (`resets_outlast_every_hold.py`). The end of an outranked path counted as input, and no hold stopped a reset.
Now the first does not, and a held session's reset, FIN and timers wait, and so does its peer's next connection: `sessions_whose_outranked_paths_die_in_every_barrier_hold_no_backup_up` and
`neither_a_reset_nor_a_fin_ends_a_session_before_its_hold_is_over`. So the routes of a peer that dies in a hold go when that is over.
Flappers that took turns had all peers held, and then used the long rest after that (`flappers_use_the_rest_after_a_hold.py`). Now they stay named for 10 s, and that rest does not bar a hold of them alone.
A Cease that waited in a hold was lost at a reset (`cease_in_a_hold_keeps_routes.py`). That was bug 308 by another way.

## Tests that changed

Those that expected a held-back change now expect that nothing passes (`select/tests/barriers.rs`). The model in `select/tests/model.rs` no longer
lets a replaced path take part in a decision. `a_hidden_path_that_flaps_keeps_no_withdrawn_route_alive` now has the route pass on its own, and also checks that
a mark proves nothing of a replaced decision. That flapping keeps no route alive is shown on real shards by `no_flapping_keeps_a_withdrawn_route_alive`.
`paths_that_come_and_go_in_every_barrier_…` no longer sees the old route replaced, as that is now a hold's work. `peers_that_flap_in_every_question_keep_no_withdrawn_route_alive` shows on a whole node,
over TCP, that it goes within 20 steps beside one flapper and 40 beside a hundred. `a_new_owner_with_the_same_input_proposes_nothing` now has the decision passed and not passed. In the second case the new owner wants a barrier,
which the report would have needed anyway, and must propose nothing after that either.

## The search

On the code of c5913ee, `select/tests/gaps` finds gaps in 153 of 8,000 plain runs (210, 237, 238), steps back (240), early markers in 699 of 8,000 (236), and routes that stay alive at a slow client in 182 of 200 (234).
With the quiet barrier, 1,021,500 fresh runs had no failure: `GAPS_SEED=1000000000`, and `GAPS_RUNS=140000` for each of the seven quick kinds. Its holds are modelled, and always of all peers.

After bug 444, 1,001,000 more had none (`GAPS_SEED=5000000000`, `GAPS_RUNS=143000`), in 27 minutes of one core. Of another 56,000, seed 4000005267 fails `no_flapping_keeps_a_withdrawn_route_alive`.
The search gives a withdrawn route 12 turns of its schedule to go, and there it takes 14. The limit was left as it is.

## The rules in full, at ff4447b3

One rule gives the first (`rib/select/proof.rs`). A route's state is *proven* by a withdraw barrier during which that route had no input,
other than paths that are outranked. A route with no path is withdrawn once that is proven. A decision with paths goes out at once, but
a peer from which it is hidden keeps its route, as a fallback, until the log says that the decision has *passed*: it is proven, and still stands.
A decision that replaces a proven one says so, and keeps only that one as its fallback.

The rest only keeps flapping from putting that off, and no answer rests on it.

| when a route | then |
| --- | --- |
| changes in three barriers in a row, with no rest of 100 to 200 ms | It is *contested*. Its decisions still go out at once. One that replaces an unproven one waits for barriers itself, and passes as soon as it is proven. |
| has 16 fallbacks, or fewer that are large | Its next decision waits until it is proven, however long the barrier stands still. |
| has had input in three barriers that it waited for, or in two if it has no path. A burst of other routes adds up to 30, or about a second (`node/deciding/patience.rs`). | Its shard's owner asks for a *hold* (`node/holds.rs`): no node acknowledges input of the peers that have done so in the last 10 s, until a barrier is quiet. |
| is still not proven after six more barriers or 1 s, or sessions are cut off in question after question | The hold is of all peers that have routes, for 0.4 to 3.2 s at most. Four times as long must pass before the next of that kind. |

A hold usually takes two or three barriers. All that we send goes on, and no timer ends a session that is held. Its FIN or reset takes effect afterwards, or a pool
of sessions could outlast every hold.

[`decision/tests/gaps`](../crates/rib/src/decision/tests/gaps/mod.rs) searches the real shards, Loc-RIB and export for a message that breaks either rule.

## The rule in full

Different peers' messages reach a shard by different nodes, so the shard can see a withdrawal before an announcement that we had already acknowledged.
A *cut* is a prefix of each source's message stream, in which End-of-RIB, EoRR and the session's end count as messages.
It is *possible* at some moment if it includes every message acknowledged by then, and none sent later.

- A peer is sent a withdrawal only if some cut, possible before the peer reads it, includes that route's announcement and would make a single reflector give the peer no path.
  Our End-of-RIB and EoRR count as withdrawals of whatever was not sent again.
- For each prefix, the cuts behind a peer's messages only advance.

The *withdraw barrier* enforces the first rule (`rib/src/decision/confirmation.rs`). In it, every slot's owner confirms that it has fed all the input that it had acknowledged.
A prefix's state is *confirmed* by a barrier during which the prefix had no input, other than paths that lose.
Output continues during an ACK pause, which lasts until a barrier is quiet.
