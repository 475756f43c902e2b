# Limit: bug 86, a peer that acknowledges blindly takes a link beyond the node's card

It is mended in part where the queue is in the node's own machine. It is open in a very narrow card, for a liar that hides among honest clients, and further on.

**How it showed.** On virtual time, behind a link of 200 Mbit/s, one client acknowledges each byte as soon as we have sent it, and never one more. In 3 s it was sent 200 MB, an honest client 0.65 MB,
and the link's queue was 2 s long. The test's client is told what we have sent. A real one must guess, and is found out if it guesses too far once.

That breaks P6: no peer may take a node out, and heartbeats may share that queue.

**Cause.** The node's window takes the least delay of any connection for the queue of its own link, and an ACK makes room in it. Such a peer shows no delay, and makes room at once.

**Fix.** The kernel charges a frame to its socket until it has left the card, and no peer can change that. Each thread reads that count before a step (`tcp/budget/card.rs`).
When it is over twice what the ACKs leave in flight, it overrules them for 10 s:

- The window is used by at least as much as the card holds. So it binds again, and whoever has sent least goes first.
- The time that the card needs for what it holds counts as delay, whatever the ACKs show.
- A frame that the kernel refuses for want of room cuts the window, and nothing is sent for 4 ms.

The liar and the honest client now get 18.8 MB each, and the longest queue is 19 ms. Each time those 10 s end, it briefly reaches up to 86 ms.

Peers that have been found out were still sent a whole window every 32 ms, which filled a link of 30 Mbit/s for 2 s. Together they now have the least window, or 16 Mbit/s, wherever the queue is.

**Tests.** `a_blind_client_that_never_guesses_too_far_takes_no_more_of_the_card`, `a_blind_client_alone_leaves_room_…` and `a_blind_client_that_has_been_found_out_…`, in `tcp/tests/budget/main.rs`, and `the_kernel_tells_what_waits_in_the_card_…` in `stratus/src/packets.rs`.
In the case `blind_acks`, on real processes, other clients' changes took up to 0.8 s before, and take 0.02 s.

**Cost.** One system call in each step for each group of sessions. A burst after a pause starts with 256 KiB ([bug 121](bug-121-narrow-beyond-the-card.md)). No format changes.

**What is left.** A queue in a switch, a router or a hypervisor does not show in that count. The lab's `cap` does while it is deep, only because its frames never leave the kernel.
`a_blind_client_that_never_guesses_too_far_takes_no_more_of_the_link` is the old test, and is still expected to fail. And a queue that holds less than the least window, 64 KiB, still overflows: it lost 29% of a lone liar's bytes.
A liar that takes little itself is not noticed, and can still hide a queue of others.

| for a queue further on | why not |
| --- | --- |
| Believe the second least delay. On paper. | Two such peers defeat it, and so does one when nobody else is being sent anything. |
| While a lesser connection sees a queue, distrust one that sends over half of all bytes. Built. | The liar got 42 MB beside 10 MB, and the queue was 246 ms. An honest fast client got 6 MB in place of 74, merely because another was behind a narrow link of its own. |
| The round trips of heartbeats. On paper. | The liar fills 160 ms of the queue in 8 ms, before any heartbeat can tell. Nor do they share the peers' link everywhere. |
| Withhold a byte now and then, and catch whoever acknowledges it. On paper. | Every honest peer gets a hole in its stream, which stalls a far one for a round trip, and the liar still has what lies between two holes. |
| End each frame at a secret length, and believe only ACKs that fall on the end of a segment. Built. | It stops liars that must guess, but honest bursts fall behind by up to 190 ms. See below. |

**Wrong guesses.** At first the count always overruled the ACKs. But it also takes in a queue that the machine keeps for one slow peer, and beside 19 of those a near client's table took 237 s.
`nor_do_clients_whose_own_queues_are_in_our_machine`, in `far.rs`, guards that. We also thought that the liar would get a node taken out at once where nodes and peers share a link. With one liar it did not, probably because output must first commit through the same queue.

## Secret lengths

Each frame was shortened by a secret amount, unless it ended where the stream did. An ACK that fell inside a segment put its peer among those found out, for a second.
On virtual time, behind 200 Mbit/s in a switch, the longest queues were:

| the liar | today | with secret lengths | and the stream's end gives no delay | nor makes room |
| --- | --- | --- | --- | --- |
| guesses to within a segment, beside three honest clients | 2 s | 11 ms | 11 ms | 11 ms |
| acknowledges short messages early, beside 59 honest clients | 337 ms | 384 ms | 14 ms | 14 ms |
| draws one pass of 20 KB after another, knows where each ends, and is alone | 2 s | 2 s | 2 s | 8 ms |
| is told what we have sent, as in the test | 2 s | 2 s | 2 s | 2 s |

Only the last form stops all that guess. But an honest peer's ACK for a small pass falls on the stream's end too, and a burst is nothing but small passes. Sixty honest clients behind 10 Gbit/s then
fell behind by 63 to 190 ms, in place of none, and a burst's whole p99 may be 250 ms. And in every form an honest client whose path cuts segments anew needed 9.2 s for a table, in place of 0.16. We have no routers to learn how common that is. It was not kept.

No rule about ACKs can stop the last liar. While it is alone, the node receives exactly what an honest peer on a wide link would send. That needs a measure of the queue that no peer gives, such as frequent probes through the router.

## A second reader

The card's count holds back no ACK, and lets every connection send 4 KiB each half second. That was read. `blind_acks` passed again, and the card's tests fail without the count.

**The fix let one peer stop a node's output,** where the machine keeps a slow queue for that peer, as a shaper or a container's bridge does. The peer lied for 20 ms, and what it left in its own queue of 8 kbit/s then counted as the whole window in use.
On virtual time another client's KEEPALIVE took 0.5 s, and its table did not arrive in 30 s. Now a queue that drains at under 4 Mbit/s, while it is given nothing, overrules no ACK for 2 s. The KEEPALIVE takes under 0.15 s, and the table under 1 s.
`nor_does_a_slow_one_of_those_stop_the_others_by_lying`, in `far.rs`, failed before. Our first try judged after 64 ms, and took a card of 10 Mbit/s with one long frame in it for such a queue. `a_narrow_card_is_not_taken_…` guards that.

**Its cost.** A card of under 8 Mbit/s may be filled by a liar, as before the fix.

## Another second reader

**A liar with a faster queue of its own still held each other client to its speed.** Its queue kept the window full, and turns went to whoever had sent least. On virtual time a table of 20 MB took 53 s beside 3 Mbit/s,
which breaks P3, and 16 s beside 10 Mbit/s. One lie of 20 ms cost 10 s. On real processes, with a queue of 10 Mbit/s for the liar alone, twelve refreshes of 4 MB took up to 3.1 s in place of 0.2.

Now, while the count overrules the ACKs, a turn that makes it rise counts as 512 such turns. In a queue that all share, all pay alike. Otherwise only the queue's owner does. The tables take at most 1.9 s, and the refreshes 0.2 s.
`nor_do_faster_ones_hold_the_others_to_their_speed`, in `far.rs`, fails without that, and `blind_acks` passed again. The cost is that a liar in a shared card got up to 1.29 times an honest client's share, in place of 1.21,
in 72 trials of speeds, threads and windows. Nothing changes while the count overrules no ACK.

**The limit of 400 ms in `a_narrow_card_is_not_taken_…` is no promise,** as a node is dead after 160 ms. Beside 59 honest clients a liar makes the queue 205 ms long at 20 Mbit/s, and 2 s at 10 Mbit/s,
with the rule for slow queues or without it. `a_blind_client_keeps_no_heartbeat_waiting_in_a_very_narrow_card` is expected to fail. No fix was tried.

## A third reading

**The charge for a turn starves nobody.** On virtual time, in nine mixes of cards, liars and up to 50 tables, KEEPALIVEs and small passes waited as long with it as without, to within 1 ms, or less.

**A liar can still hide among honest clients,** also in a wider card. The tests had 3 or 59 of them. Beside 20 the queue is 992 ms at 30 Mbit/s, 537 ms at 100 and 189 ms at 200, where it is 77 ms at most if nobody lies.
The likely cause is that their bytes in flight keep the count under twice what the ACKs leave. `nor_does_a_blind_client_that_hides_among_twenty` is expected to fail. No fix was tried, and no real process.

## An attempt at the liar among twenty

The liar hides the delay, and the honest clients then fill the card. So while the card's queue was over 32 ms long, a connection whose own frames were that late had to wait until none was on its way.
Its turn was then as usual, or 8 KiB, or two segments. On virtual time:

| | today | the usual turn | 8 KiB | two segments |
| --- | --- | --- | --- | --- |
| longest queue at 100 Mbit/s, a liar and 20 honest clients, ms | 537 | 354 | 99 | 97 |
| at 30 Mbit/s | 992 | 388 | 371 | 293 |
| at 30 Mbit/s, with 40 | 166 | 166 | 327 | 395 |
| at 20 Mbit/s, with 59 | 205 | 205 | 381 | 728 |
| at 10 Mbit/s, 59 and no liar ([bug 121](bug-121-narrow-beyond-the-card.md)) | 1,296 | 761 | 761 | 771 |

It was not kept. Short turns only move the trouble to other crowds. And it starves a bystander: a client whose path had grown by 59 ms, beside two peers with queues of 8 kbit/s in our machine, needed 63 s for 3 MB with two segments, in place of 0.6.
With the usual turn and a threshold of 16 ms it needed 25 s. Its lateness and their queue together look like one queue that all share.

**What is still open, in short.** A peer that acknowledges bytes before it has them can take a node's whole link, if its narrowest point lies beyond the node's own card. In a card of 20 Mbit/s or less it can keep heartbeats waiting too long, and among some twenty honest clients also in one of 200.

## With a declared rate

[The token bucket](../../declared-rate.md) heeds no ACK, so at the true rate no liar builds a queue anywhere: `a_blind_client_fills_no_queue_and_takes_no_more_of_the_link`. The two expected failures in the node's own NIC now pass without a rate.
What is left is a limit. With no rate or too high a one, and a queue beyond the NIC, the node receives from a lone liar just what an honest peer on a fast link would send.
