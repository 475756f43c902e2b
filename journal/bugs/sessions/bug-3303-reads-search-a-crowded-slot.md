# Bug 3303: with crowded slots, a drain or one restart ends every session

**Mended.**

**Who found it.** A tester of limits, at 1a59e251.

**How it showed.** A range was placed in four slots, its limit was raised, and 7,000 hosts connected with one /32 each. After a drain, or one node's death and restart, a worker ran one step for 4 s and more.
Its node was taken out, the next owner took the same step, and all sessions timed out.

**Cause.** A shard's new holder reads its routes from every slot, and asks for about 150 shards at once while the table is small. The slot found each session by a search of all of them, so one read cost the square of its sessions.
The step was charged only for the routes that it sent, so sessions without a route in that shard were free, and all reads were answered in one step (I10).

**Fix.** A read finds a session through the slot's index of peers. Each session that it looks at is charged to the step, and the loop asks a `Deadline`.

The same search stood in eight other places, which now use the index too:

- The owner sends a session's routes to a joiner, and the joiner stores them. `Order::Routes` names the peer for that. The owner's loop also asks a `Deadline`, as it looks at every shard of a small session.
- A copy lists the views that its unapplied records name.
- A peer is closed for memory, cleared, or held down. The first two also woke all sessions of the slot.
- A peer is lost in silence. Each ready session was compared with all those peers.
- A session opens. That applied the hold-downs to all sessions that were awake, which each tick does anyway.

**Tests.** `crowded_slots_stall_every_node.py`, also with `DRAIN=1`, and the two tests in `partition/reads.rs`.

**Cost.** The reads of a crowded slot take several steps. A piece of a copy is 5 or 17 bytes longer.

**Left.** `Sessions::remove` shifts the rest of the slot's list, so closing all sessions of one slot at once still moves memory by the square of their number. That was read, and not timed.
