# Bug 333: beside flappers, a hidden withdrawal takes longer than 30 ms

**A stated limit.**

**Who found it.** A tester of [the quiet barrier](../../one-quiet-barrier.md), and its author.

**How it showed.** P2 says that a peer keeps a route whose backup is hidden for up to some 30 ms, and that peers who flap change nothing in this. With questions of 4 ms, one flapper makes 36 ms of 24.
With nodes 30 ms apart and twelve flappers that take turns, such withdrawals came up to 0.9 s after plain ones, where the control has 0.4 s (`flappers_use_the_rest_after_a_hold.py`). They do come, and none is false.

**The cause.** A route that has input in every barrier is proven only in a hold. That takes two barriers that it misses, perhaps the rest after the last hold, and two or three barriers more.
Its shard's report waits meanwhile, and export goes by the shard that is furthest behind. So prefixes that nobody flaps wait too.

**What was tried.** Flappers stay named for 10 s, and may be held alone in the long rest after a hold of all. That brought 3.3 s down to 0.9 s.

**What is left.** Export could go by each shard's own report, which would spare the shards in which nobody flaps. That was worked through, and not built. A line is judged by its own shard already, and only the moment of looking
goes by the slowest. To look at each report would go through all of a session's lists, and the history, hundreds of times a second, and most of all in a takeover. And one flapped prefix in each shard would undo it. For the flapped ones, no proof is known that needs no quiet barrier ([bug 238](../deciding/bug-238-hidden-paths-cross.md)).
For the same reason a prefix that keeps changing switches to its backup one barrier or hold late, and 200 ms at most.

**The test.** `a_flapper_puts_no_report_off_for_long` bounds the wait at 60 ms.

**A last look.** Nothing was tried, as no small correction was seen: each way left needs a new kind of proof or of report.

**Why it is a limit.** The 30 ms were the manual's, and are no part of P2 itself. They cannot hold: a withdrawal needs the word of every node that may have acknowledged a better path, and between sites one round trip takes about that long. The manual now counts barriers,
and the test that expected 30 ms beside a flapper to fail went with that sentence. That flappers lengthen the wait is not shown to be unavoidable. A snapshot, in which every node delays its ACKs until all have marked their feeds, would bound it, but brings leases and resets into the proof to cure only lateness.

**Closing.** I see no attempt beyond those above. Reports by shard are undone by one flapped prefix in each, and the snapshot pauses every peer's ACKs for each withdrawal that waits.
`a_flapper_puts_no_report_off_at_all` shows the delay again, and is expected to fail.
