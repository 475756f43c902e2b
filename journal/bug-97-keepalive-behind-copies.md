# Open: bug 97, on a narrow card, a restart keeps KEEPALIVEs waiting for seconds

**How it showed.** In `narrow_paced_takeover`, 160 peers flood three nodes that have 30 Mbit/s each, and one node is restarted. On a busy machine, one peer's hold timer of 3 s expired, 8 s after the restart.

**Cause.** A KEEPALIVE is sent once it has committed, and it goes through its slot's journal behind the slot's input. A slot with input under way waits for its turn at the link (`replication/outbox.rs`), so the wait is
all the slots' input divided by the link's rate. Windows keep that short at the present rate, but cannot be taken back when the rate falls. For some seconds after the restart, commits between the two survivors took up to 3.7 s instead of 0.55 s,
though less than twice as much was waiting. We take it that the copies for the restarted node and the feeds of the moved slots had most of the card, as nothing reserves the journal a share. We did not measure each connection.

**What was tried.** Each figure is one run's longest silence at any peer after the restart, sampled twice a second.

| input may wait | first window | longest silence |
|---|---|---|
| 0.4 s | 64 KiB | 1.9 s; over 3 s, and 10 sessions ended |
| 0.4 s | 8 KiB | 2.6 s |
| 0.2 s | 64 KiB | 1.8 s; 2.1 s; and the case itself failed one of two runs |
| 0.15 s | 64 KiB | 1.2 s |
| 0.2 s | 8 KiB | 1.5 s; 1.5 s; 1.6 s; 2.0 s |

The last row is in place, as part of [bug 21](bug-21-paced-takeover.md), and the case passed three runs of three with it. But it had done so before, and 2.0 s is too near the 2.2 s of that time to call it mended.
Windows have little more to give: about four segments of each peer wait now, and two is the least. We did not keep 0.15 s, as a busy processor would then pass for a narrow link.

**Left to try.** Hold copies back while an awaited standby's commits are late, or give the journal a share of the card. Letting a KEEPALIVE overtake its slot's input would change the journal's order.

**Test.** `narrow_paced_takeover`, listed as open. It passes in most runs.

**Wrong guesses.** The time of the failure pointed to the sessions' move back, or to a joiner's backlog once commits wait for it. But that backlog was at most 24 KB, and the slowest commits had one follower, the other survivor.
