# Bug 3025: thousands of waiting clients overran a rightly declared link

**Mended.** A tester of stress found it.

**How it showed.** 6,000 clients joined three nodes with links of 100 Mbit/s, and `link_mbit` said so. Healthy nodes were taken out, and 2 to 28 sessions timed out.

**The cause.** Each connection that had waited half a second could send 4,096 bytes past the token bucket and every other bound, so that no hold timer rested on a declared speed.
That is 65 kbit/s a client, with no sum for the node: 15 waiting clients for each Mbit/s filled the link, and heartbeats waited behind them.

**The rule.** A hold timer needs one whole message, and gets it from the node's bounds, not beside them (`tcp/src/budget/overdue.rs`).

- After a ninth of its own hold time a waiting connection is *overdue*. It goes first, on all threads, by its deadline, and only to the end of its next message. The bucket must admit that. While half of every bound is free, it takes a whole turn instead.
- After a quarter the declared speed has proved too low. The connection then passes the bucket, but not the measured bounds on the backlog and the kernel.
- Should those be wrong too, all such connections together have 8 Mbit/s.

**The tests.** `crates/tcp/tests/budget/overdue.rs` draws hold times, message lengths, rates and threads from a seed, and checks both the rate and the longest wait for a whole message.
The case then lost no session and took no node out, with a longest silence of 1.7 s. Its tables are 1,218 MB, which three such links cannot carry in P3's 30 s: they took 39.8 s, where 38.0 is the least.
With `CLIENTS=4200` they fit. That passes in 26 s, and 0.3.0 took two healthy nodes out and lost a session.

**The cost.** A client that waits in line gets one message in a ninth of its hold time, instead of 8 KB a second.
`many_listeners_on_one_thread.py` with 10,000 clients ran on four cores of a very busy machine, in turns with a switch for the old rule and windows. The join took 3.8, 4.5 and 3.6 s against 3.6, 3.9 and 4.9.
Before overdue connections could take whole turns, one join took 8.6 s with a silence of 2.8, and one death had a p99 of 5.5 s. The old rule's worst p99 was 3.0 s, so that may have been noise.

**What is left.** Output that is committed cannot be overtaken by a KEEPALIVE (I2). So a link must carry one message for each waiting client within the hold time: 2,000 messages of 4 KB take 3.5 s at 20 Mbit/s.
Where it needs more than a quarter of the hold time, the queue is as long as on a link of unknown speed, which was 140 ms at 20 Mbit/s.

**Wrong guesses.** To send the rest of a long message in one turn. Frames of 60 KB on a narrow link leave gaps between ACKs, which the backlog took for distance, and the queue grew to a second.

To put journals into a higher band of the NIC's queue, where heartbeats already are. A link between nodes keeps a queue of a few milliseconds on purpose, so with strict priority it would starve KEEPALIVEs. That was only reasoned, and not tried.
