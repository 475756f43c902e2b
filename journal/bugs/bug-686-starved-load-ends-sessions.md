# Bug 686: a load on starved nodes can end sessions

**Open.** Run six copies of `services-small` at once on four cores of a busy machine. Each node then has one thread, and a tenth of a core or less.
Sixty PEs send their routes at once, and the leader is killed after 0.4 s.

In 1 run of 18, seven PEs heard nothing for their hold time of 9 s. The nodes used 4 s of processor time in all, and passed 27 MB to each other and 2.5 MB to peers.
With a thirtieth of a core for each thread, most runs fail, also at `97dcb383`. No run had a wrong route.

The cause is not proven. [A trace of a larger load](../vpn-load.md#what-a-trace-showed) had 50 to 80 slots waiting for one link to a standby, whose credit had fallen as low as 16 KiB.
A KEEPALIVE waits behind its own slot's earlier records, so it probably waits for input that was recorded while the credit was still large.

No run with a thread for replication has had a silence of over 1.2 s, but those had enough cores too. A longer hold time should avoid it.
