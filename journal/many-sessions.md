# Twenty thousand sessions

A data centre has 20,000 hosts with a few routes each, and a hold time of 3 s. A study of f675947c found that an idle session
cost 100 to 125 µs a second, so that a thread was full at 9,000, and that a death among 19,000 on one thread a node ended sessions (bug 477).
It blamed the tick, which walked all sessions and copies some twenty times. That was only the first of several walks.

The limits are those of fan-out. The tables are 56 GB, which the lab's sending threads move in about 4 s. Churn is one frame and one ACK for each
session and pass. Idle, each session is sent three KEEPALIVEs a second and sends one, and each of those goes through the journal to two standbys.

## What each change gained

These are single runs of `data-centre --clients 8000 --prefixes 20000 --threads 3`, without LTO, on a machine with four times as much work as cores.
So they are good to about a half. Each row includes those above it.

| change | `connect`, s | idle, processor s | `churn` p99, s | `death` |
| --- | --- | --- | --- | --- |
| none | 35 | | ended 6 s late | not finished |
| idle sessions sleep; reports come from summaries; a few dead peers move no address | 34 | 7% less | ended 9 s late | not finished |
| waiting senders stand in a line; event logs have an index; the filter is renewed less often | 15 | 13.8 | 3.0 | a session lost |
| a crowded group ticks senders and renews summaries less often; joiners get no empty shards | 23 | 13.5 | 0.95 | passed |
| tables go a few at a time | 8 | 12.0 | 3.5 | passed |

- **Sleeping alone gained little,** which was our wrong guess. At this hold time a round of KEEPALIVEs wakes everybody three times a second, and under churn nobody is idle.
  It pays at ordinary hold times: at 90 s, with 20,000 hosts and 1,000 routes, an idle node of five took 34% of a core before all these changes, and 10% after. With everybody awake a tick still took 15 ms for 1,740 sessions, and 70 ms once they lagged, which made them lag more.
- **Long steps shrank the send budget.** Each step visited every session that waited for it. The budget takes 8 ms of delay for a queue on the link.
- **Even turns were slow turns.** A table left at some 80 MB/s a node. We think that each session waited longer than its RTO between turns, and began each in slow start.
  The price of the line's order is that some tables begin seconds after others. It forms only when over 128 sessions of a group wait.
- **Five silent deaths a second moved ingress addresses 32 times** in one run, and each move prompts every session. A dead peer cannot be told from one whose flow alone is dropped before any node.
  Counting futile failovers would still have moved addresses for the first deaths, and for sparse ones for ever. So it goes by the number of peers, and nothing changes up to 5,000.
- **The event log** walked all its records for each comparison with another node, which took 14% of all processor time under churn, and now 0.7%. **The packet filter** took 6.7%, and now 2.3%.
- **A joiner was sent 256 orders for each session,** nearly all empty. While it joined, the views of all sessions were listed at every tick, which took a quarter of the thread.

We chose against a slow sweep over sleeping sessions as a safety net, as it would hide a missing wake-up from the tests. The simulator's groups are never crowded.
So 200 seeds were also run once with both thresholds at zero, and passed. Such a build, with one sender in each step, lost a session in one run of `takeover` at a load average of 260. The cause is not known, and four more runs passed.

## What is left

- **Bug 477 is open.** With all of the above, `many-listeners --threads 1` still lost 28 to 411 sessions in each of three runs on 32 cores. Ticks were then 15% of the thread.
  The rest went on sending to 6,300 sessions in one turn, and a commit needs several turns. So in a group of over 2,048, only 512 send in a step, and a long tick is followed by as much time without one.
  With 10,000 clients on the busy machine, 5 sessions were lost before, 1 with the first change, and none in two runs with both. There 19,000 still failed, already in the join. They have not been run on quiet cores since.
  `many_listeners_on_one_thread.py` is expected to fail, and on four cores does so in the join. With 8,000 clients there, [shorter steps](../experiments/short-steps.patch) and 128 senders in each passed one run of two, and none passed without.
  That is no fix: each session costs a thread a fixed time in every hold time, so some number of them always fails. More threads or a longer hold time raise that number.
- At a hold time of 3 s an idle node with 4,000 sessions takes 0.8 to 1 core, with the peers' kernels. That is far from the 5% which holds for a few hundred.
- A round of KEEPALIVEs reads every session, a listing names all of a slot's connections, and memory is reviewed peer by peer every 0.8 s.
- The Bloom filter for connections has under two bits for each of 20,000, so it keeps little of a flood out of their queue.
- The event log remembers the state of 8,192 peers. If all copies of older sessions are lost, their end has no event.
