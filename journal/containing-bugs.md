# Containing bugs

With a panic planted for one marked attribute, one UPDATE killed four nodes of seven if the panic was in the parser or in
import, and all seven if it was in export. Every session ended, and no log named the peer. Failover only carries such a route
to the next node. Catching a panic is easy. The question is what to do about an endless loop, an abort or a stack overflow.

## What we weighed

The hard case is export on three nodes. All three encode a decision within a millisecond of each other, and they hold
the only copies of every session.

| design | why not |
| --- | --- |
| Note what is in hand in a mapped file, let the process die, and have the next one report it | In export all nodes are dead by then, and the sessions with them. In parsing, the standby meets the same bytes within 200 ms, and the restart takes a second. |
| Let the control thread of a hung node report the suspect | The log survives, but every worker is still hung, and the sessions live in the workers. It does nothing for an abort. |
| Have the shard's owner encode each route before it proposes it | It is work on the hot path for each update group. And a new export policy, or a client with other capabilities, still has all nodes encode old routes in a new way at once. |
| Try suspects in a child process | Something must first make a route a suspect. |
| Run the stages on threads that can be abandoned | Each message and chunk would cross to another thread and back. A hung thread would keep its borrow of the Loc-RIB, and an abort would still end all. |
| **Jump out of the stage from a signal handler** | Chosen. |

Only the last needs no node to fail first, and so only it covers export. It turns every kind of failure into the same `Err`, so there is one way
of recovering to write and test. WebAssembly runtimes leave a trapped guest in the same manner.

## What it costs

The jump skips destructors, for which Rust promises nothing. We keep to what the machine then does, by three rules.

- **A stage writes only to buffers of its own.** Import, best path and export read shared state, and their caller stores the result.
  After an interruption the buffers are forgotten, not dropped. Parsing also changes its session's Adj-RIB-In, which is forgotten with the session.
- **No jump leaves the allocator.** A wrapper sets a flag, and the handler then returns and is called again. A recursion that allocates would mostly
  overflow inside the allocator, which goes deepest, so the wrapper also stops a stage that has under 64 KiB of stack left.
- **No jump leaves a panic.** We had not thought of that. In the first test the panic hook took so long over a backtrace that it was interrupted, and each later panic aborted.

What the stage had allocated is lost, [within a limit](bugs/memory/bug-117-loop-that-allocates.md). A bug that calls `exit`,
or that makes the kernel kill the process within 100 ms, is not contained.

## Telling a hang from a slow machine

A false alarm would quarantine a sound route, so wall time is not used. Stages count their units of work: a message, a route, a row. When the count has
stood still for 50 ms, the watchdog signals the thread every millisecond. Each *answer* adds the processor time used since the last, or the time
asleep, but an eighth of the limit at most. A thread that is starved, stopped or in the kernel, or whose virtual processor the host has taken, gives no answers. The limit is 100 ms, where a
unit takes microseconds, and 400 ms where a table may grow. For 5 s after a hang the first limit is 20 ms, as the search for the route
meets the hang again.

That was not enough for a machine that swaps. A thread answers between any two page faults, and each takes processor time, so reading 96 MB
from a disk in one unit was called a hang. Time in which the thread [had a page read in](bugs/containment/bug-52-paging-taken-for-a-loop.md) now counts for nothing. A host that pages its guest cannot be seen
in that way. So import, best path and export blame nothing until the same input has been interrupted twice.

We first counted sleep at a quarter where a stage might wait for the log's lock. A planted sleep then held a worker for 1.2 s, and its node was
taken out. Now the log never waits for that lock. And at first every change to an Adj-RIB-In had the 400 ms. A worker with a quarter of a core
then needed 1.4 s, and was taken out too. Now only those with over 16,384 routes have, so on a starved machine a loop there can still cost a node its tenure, though no session.

## Who pays

A route is quarantined by its peer and a digest of its attributes, so sending it again with other prefixes costs nothing more. New attributes cost
another hang, so the fourth quarantines the peer. Panics are cheap, and one real attribute may come in many sets, so 128 are allowed. A panic in import needs no quarantine, as every owner of
the shard comes to the same result. One in best path does: the path is sound until it has a rival, so without the log the outcome would depend on the order of arrival (I6).

In export our first thought was to send a withdrawal. But the route may have displaced another peer's, which would then vanish for a moment (I8). So export says nothing of the
prefix until the shard has chosen again. It skips the row only once the log has the quarantine, as otherwise nobody might ever choose again.

The route is not always to blame. If a client's capabilities broke the encoder, every route would fail, and every peer that sends routes would be quarantined in turn. So
the search begins with a plain route of our own making. If that fails too, the update group's sessions end instead.

A failed parser leaves no list of prefixes to withdraw, so it costs the session. The owner's record of that reaches the standbys before they parse so far.

## The worker that was stuck for no reason

Twice, on starved cores, a leader had called a worker stuck, and nobody knew why. The watchdog now logs a step that takes a second, with
its stage, its processor time and the thread's state. Sixteen nodes on three cores or on one gave no such line, and no false hang. Seven nodes at the lowest
priority, on one core with two busy loops, gave the verdict and two lines: the worker had run for 6 ms and for 3 ms of its second, and was waiting for a processor.

So it had not been stuck but starved. The control thread runs at a niceness of -15, and weighs 28 times as much as an ordinary thread. It is on time, so it allows its worker
no extra, and reports it after a second. The verdict is right all the same, as that node serves nobody. We cannot show that the two old cases were this, since they left no such line.

## What we saw

`planted` has 40 offenders: five kinds of bug in eight places. Another peer changes 2,000 routes a second meanwhile. On three nodes and on seven, on a machine with five to ten times as much work as cores, no node was taken out and
no bystander lost a session or a prefix. Each place took 0.3 to 2 s, for all five kinds with twelve variants of each.
So it was with the bugs written straight into the decoder, the policy engine, the decision process and the writer of a release build. A guarded call costs about 16 ns.

With 60 peers that each sent twelve endless loops at once, two of three nodes were at first taken out: one message between nodes held the routes of twenty peers, and import went through
all of it in one step. Now every stage stops after a hang, and nobody is taken out. All 60 were quarantined after 1 s in parsing, 4 s in import, 6 s in best path and 15 s in export, where other
peers' changes wait meanwhile.

## The thresholds in full

The manual states only the outcomes. These are the rules behind them, as of ff4447b3.

The prefix goes to the best of the other paths, with no gap. A peer with more than 128 sets of attributes in the
[quarantine](../docs/runbook.md#a-bug-was-contained), or more than three that did worse than panic, is quarantined as a whole. So is one on which only a
standby's parser fails. If export fails for an update group whatever the route, that group's sessions end, and no route is blamed.
A machine that is starved, stopped or swapping is not taken for a loop, and a route is blamed only if it is interrupted twice.
An endless loop first holds up each node that meets it, for 0.2 to 0.5 s of its processor's time. A starved node may be taken out of service for that, and returns by itself.
What an interrupted stage had allocated is lost. If that is over a sixteenth of a node's budget, and with its routes over half of their share, the node hands over as on SIGTERM and restarts. A node that cannot be spared, or whose files no longer let it start, serves on. Until it is back it counts as a failure, like any node that restarts.

## The rules in full, at ff4447b3

Failover is no help, as every node runs the same code on the same route. So parsing, import, best path and export
run under a guard (`guard`), and each writes only to buffers of its own until it has succeeded, but for a few short changes that are not interrupted. A panic is unwound. An endless
loop, an abort or a stack overflow is interrupted by a signal, whose handler jumps out of the stage. The stage's `isolate.rs` then
tries the routes in hand one by one. The culprit goes through the cluster log into the *quarantine*, which is part of the map:
shards drop the route and choose another, and no node touches it again. Until then its page of the table waits for the update groups that take it, and so does their End-of-RIB.
