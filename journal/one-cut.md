# Every change takes effect at one cut

## The problem

Bug 5 gave a policy version to changes of import, and to those that may end a session. All others replaced the export rules at once. Eleven
bugs then showed that the list could not be made whole (211, 212 and 224 to 232): any decision may be out of date when a change comes, and the
end of a session reached all shards before the rules that went with it. [The architecture](../docs/architecture.md#configuration-changes) now
says what a peer may be sent, and how that is kept.

## Options

| | |
| --- | --- |
| Mend each hole. | Changes of export need a version, and switches need kept sessions. It ends as the same steps, with exceptions. |
| Read every shard for every change. | Simple, but an export filter would take 9 s instead of a quarter of one. And a read misses input that is not parsed yet. |
| Decide nothing during the cut. | A slow barrier would stop all routes. |
| Acknowledge no route of a new session until the change is through. | No shard would have to leave one out. But its KEEPALIVEs wait behind them, for longer than a short hold time. |
| Put the version into cursors and cached passes. | It changes a format, and does no more than dropping the cache. |
| **A version and a barrier for every change, and a read only if import differs.** | Chosen. |

## Why it holds

A shard has one version, which only rises, and export goes by it. With no cached pass from before a change, that gives content, order and first tables.
The cut gives the floor. Kept sessions, routes that are left out, and a command that waits give the ceiling. Only a decision or the statement of a version takes a
route away, and both wait for a barrier under the rules that they are exported by.

`crates/node/src/change_tests` runs the real stages of deciding and exporting in random orders, and judges every message by those rules.

## What it costs

- A change of export alone waits for a barrier, and for the sweeps of sessions that had ended. While all copies of a session with routes are out of reach, for up to 10 s, it waits for that too.
- A node that starts during any change stays out of service until that is through.
- A session that a change may end first has its acknowledged input parsed, and neither sends nor is sent routes meanwhile. That is what its credit allows, usually some 50 ms of work.
- `apply`, `rollback`, `peer disable` and `peer enable` take as long as the change, for 30 s at most. `--no-wait` gives them their former timing.
- The feed has a new message, `ShutOut`, and a decision may be provisional, in version 7 of the protocol. `Outcome` has the field `underway`. Nothing on disk changes.

## What is left

The withdrawal of a prefix can wait until its shard has been read again, which is seconds with millions of paths, in two cases. Both need a change of import that is under way.

- A session that began after the change has announced that very prefix, and the old rules were not written for it. The prefix may well have a path then, so this is what P2 asks for.
  But it also waits if the new rules refuse that path. If the prefix loses its last other path within a barrier of the announcement, hidden withdrawals of other prefixes wait for its shard too.
- The change has ended a session in a takeover. Then all prefixes are in doubt.

Nothing wrong is sent. To end the waiting, a shard would have to keep its paths as they were before import, which is twice the memory.

A decision that has not passed the barrier when its shard takes new export rules, or leaves a route out, is proposed again. A client that is inside a large pass may then be sent it twice.

## Wrong guesses

A shard that had decided a prefix without a new session's path at first reported no more barriers. One feed that connected during a change so held up all hidden withdrawals
for up to 14 s. Now that one decision is *provisional*: a bit beside its version says that it never passes.

The first version also compared all `[[peer]]` entries on the workers, at each change. With 200,000 of them, nodes were taken out for being stuck (`many_peers_make_a_change_stall.py`).
Now there is one short walk, on one thread.

A shard that takes a version in place leaves its dead paths to the sweep. If a stale one came back as a loser first, the sweep passed it by, and the version was never stated (`change_never_ends.py`).

Decisions that had not passed were at first proposed again for every new version, so a change of import alone had some sent twice (`change_repeats_fresh_routes.py`). If both versions export alike, the new one's barrier will do.

## The rules in full, at ff4447b3

Every change begins a policy version, and no shard decides by that before its *cut*: a withdraw barrier that also waits for the end of each session
that the change ends. Then a shard takes the version in place, unless import differs for a session that goes on. In that case shards are read
again, one at a time. Until its turn a shard keeps the old rules, and the paths of the sessions that the change ended. It leaves out the routes of
new sessions that the old rules were not written for, as judged once when each begins, and no peer loses those prefixes meanwhile: their decisions are *provisional*, and pass no barrier. If it may lack some of an ended session's last
routes, as after a takeover, no peer loses any of its prefixes meanwhile.

A decision that stays the same is not proposed again. The shard's owner states in the log that all of them hold under the new version, which
waits for a barrier like any decision that may hide a route. It comes into force once the older fallbacks of that shard are gone. `config apply` returns when all shards
have made that statement. [A search](../crates/node/src/change_tests/mod.rs) holds every message against these rules.

## The rule in full

For one peer and one prefix, each message can be assigned a configuration and a position in each source's input, such that:

1. **Content.** A single reflector would send that message under that configuration, having read that far.
2. **Order.** Neither the configuration nor a position ever goes back.
3. **Floor.** A configuration sees all input that was acknowledged, and all sessions' ends, from before its command began. The sessions that it ends are gone.
4. **Ceiling.** Sessions that later changes ended are still up. A session that began after a later change is left out, unless both configurations treat its
   routes alike. Input sent after the next command reported completion does not count.
5. **Withdrawals** need a possible cut (I8), with no session left out.
6. **First tables.** A session gets the last configuration from before it began, or a later one. Its first table waits until that has reached all shards.
