# Finding a dead node, and not finding a busy one

When a node dies in a burst, the time to notice it is the p99. The aim was to have the entry that
takes it out applied everywhere 280 ms after a silent death, also the leader's, without deposing
nodes that only wait for a processor.

## Raft's own timers are not used

The `raft` crate counts ticks and draws its timeouts from a random generator of its own. We never
tick it. The leader sends its own heartbeat every 20 ms, which also carries the commit index and the
lease, and the answer carries the worker's health.

The first plan was a named successor that campaigns with the crate's pre-vote. It was dropped on
paper: a leader that dies between two sends leaves logs of different lengths, the successor's may be
too short to win, and then the next in line has to time out as well. So the successor canvasses
instead. Answers say where each log ends, and it nominates a node that will win. The new leader
counts its predecessor's silence from before the election, and takes it out first thing.

One late answer can complete several canvasses at once, and those nodes then split the vote. So a node that
could win first nominates an earlier heir, and gives it 50 ms. It does so only once between two leaders: our first
version did it in every term, and an heir that could not reach a majority then held up the election for ever.
The vote can therefore still split, which costs another 160 ms.

On virtual time, 16 nodes under load, 20 seeds each, until every node has applied the entry:

| fault | median | worst |
| --- | --- | --- |
| a follower dies silently | 177 ms | 184 ms |
| the leader dies silently | 168 ms | 182 ms |
| the same, and its successor's log is short | 167 ms | 182 ms |
| the leader crashes, and its links close | 8 ms | 9 ms |
| an owner and its standby die together | 278 ms | 284 ms |
| the leader and its successor die together | 257 ms | 272 ms |

With 16 real, idle processes on a busy machine, and 240 ms of silence allowed where it is now 160, the verdict
was logged 226 to 249 ms after the start of the command that killed a node (three runs, two of them the
leader), and 22 ms after one that crashed the leader.

## A busy leader is replaced before it is given up

While the leader is silent every decision waits, so its death put the burst's p99 at 116 ms, against 31 ms for
any other node's. But a change of leader moves no session, and a wrong one costs a vote. So while decisions flow,
the election begins after 48 ms of silence, stretched by jitter like any patience. The old leader is still taken
out only after 160 ms, and if it was merely slow it goes on as a follower. Verdicts and the horizon need a leader
that lasts, so after two changes within a minute there is no haste for the next. (At first one false alarm was
enough for that, until a join on a machine with twice as much work as cores raised one.)

On virtual time (16 nodes, 20 seeds) decisions flow again after 49 ms at the median and 63 at worst.

## Busy is not dead

A member measures silence on a clock that stops while it runs later than it asked to. It also tells
the others how late it has lately been, and is allowed four times that, between 160 and 800 ms. In
the tests, waits of up to 200 ms for a processor on all nodes depose nobody, nor does a 20 s pause of
the whole cluster. The price is that a real death on a starved machine takes longer to notice.

Everything but silence and a closed link is weak evidence: a stuck worker, lag, a complaint from
another node. It takes out one node at a time, waits 2 s longer if it points at three nodes, and 10 s
if it points at most of them or at a last copy. We first meant to let a node lag one second behind
the log. We allow two, since the leader already holds proposals back for it.

That was not enough. With Kestrel's sixteen nodes held to three cores, the load deposed three of them for lag, one
after the other, and each time the rest got more to do. So once two nodes are 300 ms behind at the same time, the
cluster counts as strained for 5 s. A node that still advances is then not taken out for lag, and slow answers must
last 10 s. The same run then deposed nobody, nor did one on two cores.

When all nodes are suddenly given a tenth of the time, in turns of up to 270 ms, none is deposed: not in `starved`, and not in
200 seeds on virtual time. One node that alone stops for that long is taken out, the first time, since it looks dead.

## Doubt before the verdict

`settled` was once a function of the map alone. So every node said it while the leader was about to act on
a fault that had just been repaired, and two deaths after that were really three (seeds 500002390 and
1000004917). We first made the simulator wait 300 ms, which helped no operator.

Now each heartbeat says whether the leader trusts all the nodes of its map, and without that word, or once the
next is overdue, no node says `settled`. The leader doubts a node that has left one heartbeat unanswered or misses a greeting, or at
the first weak evidence, and then sends a heartbeat at once. We first allowed 120 ms of silence, but a cut of
52 ms still cost a tenure long after its repair: TCP had yet to repeat what was lost. For the same reason doubt
is not stretched by jitter, as patience is (seed 496), so a starved cluster says `settled` only now and then. The simulator
now fails any run in which a node is taken out between `settled` and the next fault, unless one of its own links
was still held up then and nothing on it was 60 ms late yet ([why](simulator.md#what-settled-can-promise)). Weak evidence must last 80 ms, where 20 did
before, so that the report which condemns a node was made after everybody had heard of the doubt.

An election used to end a doubt. A follower that had missed the old leader's heartbeats now expected only its
greeting, and the new leader had missed nothing. So after a change of term a node counts as missed until it has been
heard again, which holds `settled` back for up to one greeting.

## Half-dead nodes

A peer-facing link that lost its frames but kept its carrier went unnoticed at first, and the node's
sessions timed out. Now every node asks for its gateway every 150 ms, also while it is out of service.
Only an answer counts, so loss in one direction shows too. After eight questions without one it tells
the leader, which acts only if another node still hears its own gateway: a router that is down is
nobody's fault. In `half-dead`, the sessions have a new owner 0.8 to 1.0 s after the cut.

Some routes still came 1.6 s late, and a capture showed why. If the old owner's last ACK was lost, the
new owner's first one acknowledges new bytes. Linux then restarts its timer at the backed-off value, 0.8 s
by then, and ignores the ICMP that would undo that, since it no longer counts as retransmitting. The
ICMP would have to come first and quote a position that we do not know. This is not solved: an outage can
cost a sending peer about twice its length.

A cut between two followers shows only in their greetings, five a second. We first waited a whole second
for one, which stopped routes for 1.33 s. With one greeting and the usual patience it was 0.80 s, in one run.

A leader can be half dead too: its heartbeats arrive and its appends do not, as when only small packets get
through. Nobody missed it, and no node seemed to lag, since nothing committed. On virtual time decisions then simply
stopped. So a leader makes way once its entries have waited 5 s without any committing. A shorter time
would depose one leader after another on a network that is merely slow.

## What it costs

An idle node should use under 2% of a core. With a beat every 20 ms, the leader of 16 used 4.2% and the
busiest follower 1.8%, all threads counted, on a machine with twice as much work as cores. The largest part was the
kernel sending heartbeats, so no tuning of our code would have been enough.

So a leader whose log has been still for ten seconds beats every 100 ms, and says so in each beat. The
extra 80 ms are not counted as silence. An append, or any doubt about a node, brings the quick beat back.
A death in a resting cluster is found up to 80 ms later. The leader then used 1.45% and the busiest
follower 1.2%. With 16 doors, whose announcements wake every node, it was 2.1% and 1.8%. Each is one run of
eight seconds.

Of a resting follower's 99 wake-ups a second, 75 were then the others' greetings. So at rest nodes greet every
600 ms and not 200, each saying which it will be, and set no timer between heartbeats. Sixteen resting nodes
send 700 messages a second in all, where they sent 1,500. A cut between two of them is found up to 400 ms later.
