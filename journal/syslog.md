# How does a cluster write one syslog stream?

Each node logged to its standard error, so a peer's lines moved between machines with its session. Twelve of the 22 Junos reflectors that we read configure syslog.
The nodes already shared [their events](../crates/control/src/events/mod.rs), but without numbers: they arrive in another order on each node.

The options were reasoned about, and only the last was built.

| who numbers | verdict |
| --- | --- |
| each node, for its own events | No agreement is needed, but these are several streams, and a dead node's last lines look like no gap. |
| the Raft log | One order for free. But 5,000 sessions that end would put 5,000 entries before the decisions that withdraw their routes. |
| the leader, noting afterwards how far it came | Its successor has other events by then, and gives a number to a second event. |
| **the leader, writing each batch ahead into the events' own log** | Chosen. It sends only what most nodes have, so a successor repeats a batch exactly or goes on behind it. |

A batch remembers each author's last record, and no time. So an event that a slow node brings late still gets a number, after newer ones.
Of two records the one that has come further wins, as a leader that wakes from a pause has the later clock.

Each server has its own numbers. With shared ones, a server that is down would either hold the others up or need a second queue, which the leader's death would lose.
The sender uses the node's own address and the kernel's TCP. The service address would need [BMP's relaying](bmp.md), and the message's host name already names the router.

Syslog over TCP has no acknowledgement, so what is in flight when a machine dies is lost. The numbers show that. RELP would close that gap, and TLS is not supported either.
