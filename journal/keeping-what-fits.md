# A step that is too long keeps what has fitted

## The problem

A step was encoded until it was full, thrown away, and encoded again up to a cut, which a sample of its rows gave. In a trace of [bug 542](bugs/sessions/bug-542-late-after-crowded-routes.md), export threw away 57 to 73% of what it encoded.
The rows of a page are in no order, and a range must end at a position, so what had fitted was of no use.

## The options

| option | why not, or why |
| --- | --- |
| Stop at the end of a page | A single page of long routes is the usual case. |
| Predict the cut from the last step's cost for a row | Pages differ, so steps come out short or are still wasted. On paper. |
| Always sort the rows by position | Two hashes for each row, and neighbours that changed alike no longer lie together. Nearly all steps fit. |
| **Sort once an update group has had a cut,** for up to half a second | The first long step is wasted as before. Later ones note how far the draft had come at each row, and keep it up to a round position in the last eighth of what fitted. |

The rows that were listed and not encoded count as work, so a turn ends sooner when it cuts.

A test counts the bytes: with one origin and with 400, under a quarter more is encoded than sent. The audit's `all-at-once` was not run again.

## What is left

Steps for several update groups at once, and steps by route target, are still thrown away when they are full. In an overloaded burst of `carrier` the former were 3 to 12% of export's work.
