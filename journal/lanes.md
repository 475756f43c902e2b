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

## The price

- An attribute set whose routes lie in several lanes is imported, stored and charged once in each.
- Each lane lists every session.
