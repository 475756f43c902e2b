# Deciding in lanes

**The problem.** A node imported and decided on one thread, however many cores it had. With 20M paths on six nodes that thread ran for over 90% of the time in which input came, and the session threads for about half.

## What we do

- **A lane is a `Shards` of its own** (`decision/lanes`), with its own sources and attribute sets, as if it were another node. A node has one for every two routing threads, and four at most.
- **The stage forks and joins within a step,** as the encoders do. Barriers, pacing tokens and the proposal stay one for each node, and the lanes' batches are joined in a fixed order. So the simulator runs them in turn, with the same result.
- **The feed is unchanged.** Every lane reads all routes, and takes its own. A step takes the routes of all senders together (`deciding/inbox.rs`), as one frame is only some 100 µs of work.
- **Small steps stay on one thread:** under 8 KB of input, or 256 routes to decide.
- **Lanes can run out of import budget at different routes.** What is put back is the longest rest, without the routes that other lanes have had. It is not acknowledged, so a checkpoint never passes it.

## The options

| option | why not |
| --- | --- |
| A list for each lane in the feed | On paper. Senders would have to know each node's threads, or repeat attribute sets also for nodes with one. |
| A deciding stage for each lane | On paper. Barriers, tokens and proposals would multiply, and those already make more nodes costly. |
| Join each lane's rest end to end | On paper. An End-of-RIB in one lane's rest would overtake another lane's routes. |
| Keep the rests in the lanes | On paper. Their frames would be acknowledged, and a slot's next owner would not feed them again. |

In the study's bench, six separate `Shards` imported 4.2 to 4.7 times as fast as one, with 14% more memory.

## Fewer batches in a round

Every node took a step of a round whenever it had credit, and all others followed each step with a proposal. Steps are now 8 ms apart, and a node that hears of one just after its own keeps that for the next.

Neither the lanes nor these steps have been timed by themselves.

## The reference load, before and after

d59bd05d and e74391e0 took three turns each at `kestrel` on 32 calm vCPUs, which waited for their host for 2 to 8 s a run.
The later commit has these steps, [export debt](export-debt.md), compact paths, counters and the token bucket. Its sixteen nodes have too few threads for lanes.

| | before | after | must |
| --- | --- | --- | --- |
| `load`, s | 4.7, 5.0, 4.8 | 5.1, 4.6, 4.5 | 3.5 |
| `withdraw`, s | 5.9, 5.7, 7.5 | 5.3, 5.3, 5.1 | 3.8 |
| `announce`, s | 5.0, 4.8, 5.4 | 4.3, 4.6, 4.3 | 2.8 |
| `burst` p99, ms | 27, 27, 28 | 26, 35, 32 | 22 |
| `burst-wide` p99, ms | 25, 38, 31 | 29, 25, 26 | 22 |
| the nodes' processor seconds | 665, 658, 699 | 651, 648, 634 | |

So a flap gained about a tenth, and nothing else moved. Single runs on noisy machines had suggested that bursts and flaps had become slower. Whether bursts now suffer more from noise was not tried in turns.

## The price

- An attribute set whose routes lie in several lanes is imported, stored and charged once in each.
- Each lane lists every session.
