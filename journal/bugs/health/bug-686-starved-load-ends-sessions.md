# Bug 686: a load on starved nodes can end sessions

**Open.** Run six copies of `services-small` at once on four cores of a busy machine. Each node then has one thread, and a tenth of a core or less.
Sixty PEs send their routes at once, and the leader is killed after 0.4 s.

In 1 run of 18, seven PEs heard nothing for their hold time of 9 s. The nodes used 4 s of processor time in all, and passed 27 MB to each other and 2.5 MB to peers.
With a thirtieth of a core for each thread, most runs fail, also at `97dcb383`. No run had a wrong route.

The cause is not proven. [A trace of a larger load](../../vpn-load.md#what-a-trace-showed) had 50 to 80 slots waiting for one link to a standby, whose credit had fallen as low as 16 KiB.
A KEEPALIVE waits behind its own slot's earlier records, so it probably waits for input that was recorded while the credit was still large.

No run with a thread for replication has had a silence of over 1.2 s, but those had enough cores too. A longer hold time should avoid it.

## A case, and an attempt

`starved_load.py` gives each of four nodes a fixed share of one core. With a thirtieth the longest silence was 3.8 s, with a forty-fourth 5.5 to 7.2 s, and with a hundredth sessions ended in every run.
The death was not the cause there: the node was out of service within 0.2 s, and sessions ended 6 to 35 s later. A commit takes several turns of three threads, and a turn of 10 ms then lasts a second.
In the worst runs the nodes also took each other out as stuck.

[`short-steps.patch`](../../../experiments/short-steps.patch) cuts the work of a step to about an eighth in parsing, import, applying, copying and sending. In turns, 6, 11 and 7 of 60 sessions ended with it, and all 60 each time without.
But five more runs without it lost 4 to 9, and one all 60, so the figures depend on whether that cascade begins. No run kept all sessions, and shorter steps cost every node speed, so it was dropped.
The cascade first seemed to come with the fixes of bugs 497 and 1081. But in five pairs of runs in turns, 9, 4, 60, 60 and 26 sessions ended before those fixes, and 8, 60, 57, 57 and 49 after. It follows the machine's load, and at a forty-fourth the two were alike.

Any design needs some processor time on a majority for each hold time, so some share always fails. KEEPALIVEs that are committed ahead would lower that share, and were not tried: they meet the shared stream and the hand-over.
