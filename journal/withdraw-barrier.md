# The withdraw barrier: no gap, and nobody can hold a withdrawal up

Point 3 and **History** below have been replaced: see [one quiet barrier](one-quiet-barrier.md).

## The problem

B announces, sees the ACK, and then A withdraws. The two reach the shard by different ways, so it may see A's
withdrawal first. It therefore withdraws a prefix only after a *round*, in which every slot's owner confirms that it has
fed all that it had acknowledged.

One round is a proof only if the prefix had no path for all its length. If B's path came and went meanwhile, its own
replacement may have been acknowledged too late for that round. The shard could miss such a path in three ways:

1. The session was reset with the announcement still unparsed.
2. A slot's new owner parsed both announcement and withdrawal in silence, and fed only the result.
3. Both arrived, but between two decisions.

At first every ended session, and every withdrawal of an unknown path, voided the round. In a test where some session ended in
every round, a withdrawal had not gone out after a hundred. Then we gave up after eight such rounds, and wrote that
into the guarantees as an exception. The third way still let a peer keep another's withdrawn route alive for as long as it
kept announcing and withdrawing the same prefix.

## What we do

No peer can void a round any more.

1. **A session parses what it has acknowledged before it ends** (`session/fsm.rs`). A second connection of the same peer
   waits for that too. This also keeps what a peer sends when it returns from a graceful restart and is gone again at once:
   its KEEPALIVE was among the unparsed input, so the new session never took the routes over.
2. **A takeover that has replayed routes voids the running round**, and so do routes from a former owner and a new
   configuration. Each costs one round, and only the cluster or its operator can cause it.
3. **While a prefix waits for a round, a path is decided on before it may go** (then in `shards/held_back.rs`). The withdrawn route
   is thereby replaced, and the next round is about the newcomer. The change that waited is one batch late.

## What else was weighed, on paper

- **Acknowledge only what the shards have.** Their view would then always be consistent, and no barrier would be needed. But
  every ACK would wait for the parser and for all 16 shard owners. One dead node would stop every source for 160 ms, and
  a flood would delay other peers' ACKs.
- **Void the round only if an ended session had unparsed input.** It is one line, but a peer can do that for ever.
- **Feed the last announcement of the replay before its withdrawal.** The shard may already have had both from the old owner,
  and would step back (I5).

## A backup that a peer cannot see

Only a prefix with no path at all used to wait. With a third path that always lost and had NO_EXPORT, the shard switched to it at
once, and an eBGP peer was sent a withdrawal. So was the third path's own source. On three real nodes under some load, those two saw
40 and 44 gaps in 15 s of hand-overs.

Nobody's switch to a backup may wait, and a peer's own route is hidden from it in nearly every switch to a client's path. So the
case is common, and the cure must cost next to nothing.

| option, on paper | why not |
| --- | --- |
| Every switch waits for a round. | It delays all clients, and for a whole failover if a node has died. |
| The decision carries the old path as well, until a second decision drops it. | It is the simplest, as export stays a function of the table. But each such switch is logged, applied and encoded twice. When Kestrel's main feed goes, that is every prefix that falls to the border router. |
| A peer that is due such a withdrawal pauses until the barrier has passed. | Its other prefixes wait too, and it leaves its group's chain of passes. |
| A second cursor that trails the barrier, for withdrawals only. | Every change is looked at twice, by every group, and it cannot know what a merged pass has sent. |

What we do has three parts.

- **Marks.** At most every 20 ms an owner runs a round for the decisions that it has made. When all that the round brought has been
  decided, its next batch says so: 14 bytes, and one for each shard.
- **Lists.** The encoder leaves out a withdrawal that takes a peer's last path, unless the decision has passed. It lists it instead,
  and only the sessions that a list concerns keep it. Each withdrawal is thus sent once, or not at all, and chunks are shared as before.
  The lists [move with the session](bugs/deciding/bug-92-withdrawals-after-a-takeover.md). If they grow too long, one pass withdraws all that has become hidden since the first.
- **History.** A listed withdrawal goes out if the peer has seen no path in any decision since one that has passed. Asking only whether
  the present decision has passed would let a hidden path that flaps keep the old route alive. And the decisions in between
  matter, since a path that came and went unsent needs a barrier of its own.

With ADD-PATH a withdrawal is put off only for a peer that has no other path id left. If that is one source alone, the withdrawal
must skip two peers: that one, and the old path's source. We first sent it to the latter needlessly, and the lab's `add-path` objected.

## What flapping costs

The manual states only the outcomes. These are the rules behind them, as of ff4447b3.

Peers that flap can lengthen that wait, but cannot keep another peer's withdrawn route alive. A session that is reset
first has its acknowledged input parsed. A path that comes and goes while a withdrawal waits may be advertised for a moment,
as an ordinary reflector would have done. Either way the withdrawn route goes: if need be, the ACKs of those who flap
[wait for a moment](../docs/architecture.md#withdrawals). If that will not do, everybody's wait, for seconds at worst and a fifth of the time at most,
and no session ends for that. The changes of a prefix that keeps changing, a switch to its backup included, go out up to 200 ms late.
