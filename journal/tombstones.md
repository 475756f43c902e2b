# Who pays for the history and for tombstones

Both have been replaced: see [the Loc-RIB's views](loc-rib-views.md).

Both are kept for clients that are behind, and both were bounded by counting entries, with the bill going to somebody else.
One route with 65 KB of attributes, changed 40,000 times, left 2 GiB on every node. A peer that let a million prefixes come
and go in one shard kept another's prefix out of it. Four million got an innocent client closed.

## The history

It now counts the bytes of the decisions that only it keeps alive. Dropping its oldest blocks at that limit would be enough for
memory, but one peer could then empty it in a second, and every slow client would get needless withdrawals. So the change
stays and only its old decision is let go, which export treats as "unknown" for that one prefix. A peer's replaced decisions
may take as much as they leave free, so another's always fit. After four seconds the costly ones are let go as well.

On three nodes, 10,000 such changes took a node from 22 to 80 MiB, and it was back at 55 when the peer had been gone for
14 s. Of that, 12 is the cluster log and 4 the history.

Counting needs the replaced decision in the processor's cache, which applying a batch did not. A second loop that only reads, and
a record of 32 bytes that never spans two cache lines, keep that small. Freeing the history now reads ahead in the same way.

A flood of small changes still shortens the history for everybody. It holds a million, and waits only four seconds for a client.

## Tombstones

| option | why not |
| --- | --- |
| Close the client that is behind, as before | It may only be slow, or early in its first table. |
| Keep the churner's new prefixes out of the Loc-RIB | Its session would look healthy while `explain` calls a path best that nobody gets. |
| Shut the churner's window | A client that never catches up would keep it shut for ever, with the peer's withdrawals behind it. |
| Forget a tombstone whose prefix was born after every slow cursor | It is the exact cure. But an entry needs a second index, and the horizon becomes a set of intervals that all nodes must agree on. |
| Close the churner, and hold it down until its tombstones are gone | Taken. |

A tombstone is charged to the address whose path was the last best one. Nobody can run up another's bill, as a peer pays only for
prefixes that it announced itself, and an account outlasts the session and goes with a copy of the table. The allowance is `max_prefixes`
plus 250,000, so a full feed may end or flap for ever. A peer beyond it is closed only at its next new prefix, so lowering its
limit does not end a session by itself.

A shard no longer refuses prefixes. Above half a million entries it is counted by peer, whenever it has changed by a 32nd, and the
share of each falls as it fills.

Entries and decisions never moved, so a flood's memory stayed for as long as one innocent prefix lay at the end of the array,
and an attacker could arrange that in every shard. Both arrays are now packed when most of them is vacant. The history is
corrected on the spot, and export makes its plans again.

## One address after another

A closed peer can go on from the next address of its range, so the sum still grew while a client stayed behind. At first the last resort was the old one:
the horizon passed that client. 900 addresses with 5,000 prefixes each thereby closed a client that had never held any of them, and in another attack
14 clients that read at full speed, and were behind only because export was.

Now no client is ever given up. Once tombstones take more than they leave free, a range that owes many takes no new address. That gives an attacker
nothing new, as it could always fill the range's `max_sessions`, and hold as much memory with routes that it does not withdraw.

We went through the exact cure again, on paper. A closing pass sends prefixes that were born after it began, so a slow client in its first table would still pin
them all, unless each entry had two more indexes. And clients that stall at different times would each pin a table, so a last resort would still be needed.

## Since then

The allowance for each address let a stalled client get an honest feed closed, and the exact cure was built after all: see
[bug 22](bugs/memory/bug-22-stalled-client-closes-source.md). [Bug 28](bugs/memory/bug-28-crowded-shard.md) replaced the falling share of a shard.
