# One stream for the clients that keep up

**The problem.** Every pass cost each session a want, an offer, a record on three nodes and a receipt. In a model of the reference load at f675947c (5 nodes, 375 clients, 80,000 updates a second) that was
0.8 of 5.4 cores, and more for links and wake-ups. The trip through the output journal took 3 ms where the link takes 0.1, as it waited behind busy workers. A session could not ask again before that commit, so between
sites a pass took a whole round trip.

**The roofline.** A frame costs 21 to 29 µs with the bridge, the peer's TCP and its ACK. So 1,200 clients and a pass every 4 ms take 6 to 9 cores for frames alone. All other output can be work for each update group.

## The options

| option | why not, or why |
| --- | --- |
| Standbys derive the bytes from the log | It saves 2 to 4 ms more. But rules, the quarantine and releases would all have to encode alike, or P1 breaks silently, and standbys would encode every mark. On paper. |
| Send before the standbys hold it | It breaks I2, and the model's p99 did not change. |
| A stream for clients that only listen | The prototype. Its p50 was 0.61 and its p99 0.68 of f675947c's (0.51 to 1.18 in six turns). A peer that had sent a route never joined, a KEEPALIVE or any new map ended a membership, two passes at most were under way, and kept passes were charged to nothing. |
| **A stream of uncut passes** | A pass carries its parcels' tables of sources, and each copy cuts its own slices. |

## What differs from the prototype

- **A member waits only for its own slot's standbys.** The prototype waited for all of the node's, which on 16 nodes is the slowest of up to 15, and any death stalled every client.
- **Passes use the outbox** as one more slot, so they have credit, parts and named chunks. A chunk that several update groups share crosses a link once.
- **Passes overlap** as far as a link has credit. The bound is on the member, which leaves when it is too far behind, and on the link, whose backlog ends its streams.
- **No fixed window of passes.** A copy must have the pass at which a session joins, and its `Joined` may come late. So each pass says from where on a join is still possible. The owner's sessions see a pass before any standby can, so
  a session that is too late knows it before it sends anything. While nobody joins, a copy keeps only what its sessions' journals have yet to name.
- **Only an owner's bytes run ahead of its journal, not its views.** So a new owner's last record fits every copy, the former owner included.
- **The floor waits for members,** as it does for offers on their way.

## Limits

- A session with a filter of route targets is never a member.
- While a slot has a joiner, its sessions are on wants and offers.
- A pass that has nothing for a group still crosses the links, to move its members' views.
- A head goes on pulling for a member that has stalled, until that asks again or ends.
