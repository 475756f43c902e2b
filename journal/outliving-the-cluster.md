# Outliving the cluster

Non-stop routing covers a minority of the nodes. When the majority was lost for longer than the hold time, every client dropped every route, although the routers that carry the traffic were all well.

## What clients do

One scripted reflector went silent towards a real client, with a hold time of 9 s, a Restart Time of 20 s and a long-lived stale time of 30 s. The client kept its route for so many seconds:

| we had offered | BIRD 2.0.12 | FRR 8.4 | GoBGP 3.10 |
| --- | --- | --- | --- |
| nothing | 9 | 10 | 9 |
| graceful restart | 9 | 10 | 29 |
| that, and the N bit | 8 | 30 | 29 |
| that, and long-lived | 58 | 10 | 59 |
| all three | 57 | 60 | 59 |
| all three, to a client at its defaults | 58 | 30 | 9 |

So all three are needed. Without the Forwarding State bit, BIRD and FRR flushed on our return.

The first plan was a Restart Time of 300 s. But stale routes rank like fresh ones for that long, and so can hide a healthy second reflector's. The default is 60 s, and the long-lived time covers the rest.

## Keeping the sessions instead

Nodes without a majority could go on sending KEEPALIVEs blind, with their ACK frozen. Quiet clients put up with that for over 900 s. One that sent 200 UPDATEs a second lasted 244 s (BIRD), 335 s (FRR) or 10 to 70 s (GoBGP).

It cannot be right in general. An isolated owner and a majority must both fill the next position of the stream, with the same byte (P1). If the cut came before an UPDATE's record, both must choose a KEEPALIVE, and if it came after its sending, both must choose the UPDATE.
Move the cut between the two, one message at a time: the sender of that message sees no difference, so neither choice can ever change. It would also do nothing for a loss of power.

## Whom to wait for

An End-of-RIB that comes before a source has returned takes that source's routes from the client, which is the very loss to be prevented.

| option | why not |
| --- | --- |
| The configured peers | A range names none, and one peer that is configured and down would cost the whole timer each time. |
| Only peers with graceful restart, as RFC 4724 section 4.1 has it | An upstream without it may have most of the table. It gets a rule of its own: End-of-RIB, or 5 s without growth. |
| The list in the cluster's record | Each peer that comes or goes would rewrite the configuration on a majority of disks, in a new format. |
| The list in each slot's journal | Journals die with the majority's memory, and a new owner's disk may be the empty one. |
| **A list on each node, and a vote** | Chosen. No list is merged or agreed on. A node with an empty disk is ready at once, and the others hold the restart open. The record's format is untouched. |

The vote also answers when the routes are in the Loc-RIB, which a peer's End-of-RIB does not say. Owners report a table as whole in the feed, behind its routes, and a node votes when its own proposals have returned. So the entry that ends the restart follows every decision in the log.
Pacing's markers looked fit for that, but they skip a node that is silent, and nothing but speed may rest on them.

After an outage that the processes outlive, every session still looks established, with its End-of-RIB long received. One with TCP-MD5 stays so until its hold timer expires, as the peer's kernel sends no signed reset. So a table counts only once its peer has acknowledged a byte that was written after the restart began.

A node first looked at its sessions when its lease returned. That was too late: after a pause of all nodes, BIRD's last packets were waiting in the socket, and had ended the only session with a short timer by then. It now remembers the shortest timer from before the outage.

A peer that is sent our clients' memberships answers those that we have so far, and ends its table. The memberships of a later PE then drew routes that reached that PE after End-of-RIB. Holding back our End-of-RIB for memberships would need a second vote, do nothing for a router that does not wait for it, and
deadlock two clusters that restart together. So such peers must also be quiet for 5 s after the last peer is done.

## Long-lived stale routes

The shards hold paths after import policy, so marking them there would hide the mark from policy, and a shard's new owner would have to be told of it too. Rewriting the Adj-RIB-In would have to happen alike on three copies that parse at different times.
Instead the journal holds one more epoch for each family, and the Adj-RIB-In adds the community as it gives a route out. Reads, refeeds and listings then agree by themselves, and the owner only feeds the routes once more.

A new owner repeats that walk, rather than journal how far it had got. It changes no decision.

With the N bit, a second restart no longer ends the stale routes of the first. Each keeps its deadline, in the list that overtaken refreshes already had. That list was bounded because seconds are counted in the journal, but a restart begins the second anew, so it now has a limit of its own.

## An outage of the links to the peers

At first only a lost lease began a restart. With every node cut from the peers for 10 s, a client that returned first was sent an End-of-RIB without any of 100,000 routes.
So a lost carrier or gateway begins one too, once it has lasted longer than the moving of sessions takes. The timer waits for the first peer that answers, or it would end during the outage.

An outage beyond the gateways is no restart, since the nodes cannot tell it from the death of those peers.

## Turning long-lived graceful restart off

It used to apply from a peer's next session, like the other times. But the mark stopped counting at once, so dead routes replaced live ones (bug 612).
The change now ends the sessions that agreed on it, by the same way as a lowered `max_prefixes`. Dropping only the stale routes would not do: a live peer goes on sending its own, as we have promised to rank them last.

## The rules in full, at ff4447b3

Peers with [graceful restart](../docs/graceful-restart.md) keep our routes until our next End-of-RIB. The map says whether a *restart* is running (`cluster/restart.rs`), and while it is, their first tables wait.
One begins with each generation, and when a node regains its lease with copies of sessions that may have timed out meanwhile (`sessions/slot/deferral.rs`). A node that was away alone has lost its copies by then.
Owners list the peers that have sent their tables in the feed, behind those tables. A node is ready when that covers every peer that it remembers, and its shards' decisions have committed (`deciding/deferral.rs`).
The restart ends when a majority and all nodes in service are ready, or when any node's timer ends.
