# Bug 234: a flapper kept a withdrawn route alive at a slow client

**Who found it.** Two testers, of export and of the barrier.

**How it showed.** A client that was slower than the churn was sent nothing of a prefix that kept changing, and kept a withdrawn route for as long
(`flapper_keeps_dead_route`, `flap_keeps_withdrawn_route`).

**The cause.** Nothing bounded how often a change could be put off. Every big pass left the entry out. Closing passes came only for a marker, and withdrew nothing. A deferred withdrawal
waited again whenever a visible path had come and gone between two looks.

**The fix.** One timer for all that a cursor is owed (`export/patience.rs`). After 5 s it takes a closing pass, which now withdraws too, and then settles its deferred lines by
the present decisions (`export/settle.rs`). An ordinary pass always lies between two closing ones, so nothing is repeated.

A closing pass used to keep every tombstone from its start on, which would now have hit any slow client that stalls. It keeps only those of the moments at which it sent a chunk. That also mends bug 294.

**The test.** `export/tests/slow.rs`: five kinds of peer take a chunk at a time, with moves, copied tables and refreshes, and see a proven decision only while they wait. Every message is judged, and the age of all that they hold.

**Wrong guesses.** That a closing pass could always run to its end. It can take eight times the bytes, and a tester's client was right only 45 s after input went quiet (`closing_pass_is_long`).
Now a lull ends it, and an ordinary pass sends the rest without repeats. The lull doubles while that fails, so after bursts 16 s or more apart, each of which overtook a pass, the long way can still be taken.
Nor could a change of export rules simply give a closing pass up, now that such passes are common: thousands of routes were repeated (`one_change_repeats_a_backlog`). What it has sent counts as held under the former rules.

**The cost.** A client that stays behind has a badly packed pass and an unshared one at most every 5 s, and may stand still for a barrier after it. The cursor has two new fields (protocol 7).
A closing pass that deferred over 1 MiB of lines was [bug 405](../restart/bug-405-hidden-flood-keeps-end-of-rib-away.md).
