# A long configuration goes through the log in pieces

## The problem

With a prefix list of 10 MB, churn, and links of 1 Gbit/s, `apply` made healthy nodes start afresh. So did
`peer disable`, which is a new configuration too. One entry held the text and the one before it, 20 MB. The log keeps
12 MB, on the assumption that the leader lets no node fall more than 4 MB behind. So the entry was forgotten as soon
as a majority had it, and the others needed a snapshot, which a node in service cannot take.

## What was considered

| | |
| --- | --- |
| Keep entries until every node in service has them | Nobody starts afresh. But every decision waits behind the entry, 12 s for 50 MB and 16 nodes, and the nodes are taken out for lagging. |
| Compress the text, or send a difference | Good for most changes, and no help for the first long one. |
| Send the text beside the log, and only its hash in it | Each node must be able to fetch it from any other, and may reach the entry without it. |
| Send pieces through the log, and then the order | The log already delivers to everybody, in order, at the pace of the slowest. |

We took the last. A round of decisions carries one piece of 256 KiB, and the replicated state collects them. The
order is void unless all its pieces are there. Its time limit runs from the last piece that got through.

## The control thread must not touch the whole

Copying 100 MB takes longer than a heartbeat may be late. So pieces are added to their final string as they come, the
disk's thread encodes the file, and a snapshot's texts are sent from where they lie, within the link's credit.

A snapshot may take so long that the log has moved on, and the next would too. So a follower that has the configuration
gets a snapshot without it. A node that starts with an older configuration asks one other node for a long one, where all
used to send it.

## What it costs

Five nodes on one busy machine, at 1 Gbit/s and under churn: an `apply` and a `peer disable` took 5.5 s together
with 10 MB, and 28 s with 50 MB. No node was taken out, and no peer heard nothing for more than 1.04 s. With 50 MB a
node's memory peaked at 1.2 GiB, most of it while the text is parsed.

Every change still sends the whole text three times to each node: to be checked, as the new text, and as the history
of the next. A difference would make `peer disable` quick.

## The limits in full

The manual states only the outcomes. These are the rules behind them, as of ff4447b3.

- A configuration may be tens of megabytes long. Routes keep flowing while it is sent to the nodes, but every change sends and
  parses all of it: allow about a second for every 3 MB of prefix lists, or 10,000 AS-path terms. A change takes at least 36 times the text's size in memory, and about 10 KB for each term. At least eight times its size stay in use,
  with some 2.5 KB for each AS-path term, and what that exceeds a sixteenth of the budget by is taken from the [share for routes](../docs/configuration.md#memory).
  `diff`, `apply`, `rollback` and the commands below refuse a change for which some node has no room beside its routes: raise the budget first, in a change of its own. Only the way back from a trial is never refused.
  `check` refuses a file that its own `budget_mib` has no room for. An idle node with 256 MiB has room for 6 MiB of prefix lists, or 20,000 AS-path terms as `bgpq4` writes them.
  A node with an empty disk does not start from a file that its budget has no room to read, which takes at least 20 times its size.
- Changes through one node take turns. While a configuration of over 4 MiB, as text and compiled, is on its way into the log, another through a different node is refused.
