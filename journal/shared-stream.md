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

- **The budget sizes what is kept.** At first every stream recorded after 256 KiB, so 160 clients with policies of their own could have kept 120 MB on each node. That was found by reading.

## Work for each update

The simulator, with three nodes and 60 clients that take turns at changing a route, 100 times a second. `stories/streams.rs` fails at about one and a half times these.

| | frames with UPDATEs | journal records | messages of journals | of the feed | others |
| --- | --- | --- | --- | --- | --- |
| at first | 59 | 5.5 | 23 | 6 | 16 |
| after a death, a stall, a refresh and KEEPALIVEs | 59 | 8 | 30 | 6 | 16 |

## What the simulator finds

| planted fault | of 30 seeds | story |
| --- | --- | --- |
| a new owner ignores the passes that no record names | 20 | |
| a pass is sent when one standby holds it | 1 | `an_owner_dies_while_only_one_standby_gets_its_passes` |
| a pass overtakes a KEEPALIVE that has yet to commit | 0 | `a_keepalive_that_meets_a_pass_has_one_place_on_every_copy` |

## The profile afterwards

The model again, on a machine so busy that only processor time means anything. Of 6.1 cores the kernel took 2.5, for frames, links and wake-ups. Sessions and our TCP took about 0.6, export 0.15 and replication 0.04.

- Each receipt made a group look through the passes for all its sessions, each step asked them all how far they had sent, and each tick walked output that had long been acknowledged. Those three are gone. They were not timed apart.
- A standby parsed a whole tick's input in one step. With a full table that took up to 6.2 ms, and 134 ms in 2 s went in steps of over 1 ms. With 400 prefixes a step the longest is 0.8 ms.
- What is left of long steps: a pass takes up to 4.8 ms, tidying the table 2.8, and a tick of 225 copies 1 to 1.8.

## Limits

- A session with a filter of route targets is never a member.
- A pass that has nothing for a group still crosses the links, to move its members' views.
- A head goes on pulling for a member that has stalled, until that asks again or ends.

## The rules in full, at ff4447b3

Members have since come to [stay beside a joiner](streams-beside-copies.md), and a full link only delays them.

A pass then costs one frame for each client, and otherwise only work for each update group (`node/stream.rs`).

- **One head** pulls for all of a node's sessions that have the same update groups. The offer that makes a session level with it invites that session.
- **A pass crosses each standby's link once,** uncut. A member gives its slices to TCP when the standbys of its own slot hold the pass (I2). No pass waits for an earlier one.
- **Every copy cuts the slices itself,** by the peer's address, so clients that send routes are members too. The journal says where a session joined, how far it has come every 256 KiB and with each floor, and that it left.
- **A KEEPALIVE** has its place between two passes in the journal. The member takes no pass until that has committed.
- **A new owner** ends each membership with all the passes that it holds. Those include all that were sent.
- **A member leaves** when it is 512 KiB or half a second behind, asks for a refresh, gets a filter of route targets, or its slot gets a joiner.
- **A stream ends** at a pass over 256 KiB, at new rules, or when more passes wait for a link than it has credit for. Sessions return with their next offer.

Kept passes count as the sessions' output, in the share for routes. Many streams in a small budget record sooner, and may lag by less.
