# Open: bug 118, an endless loop has a starved node taken out

**How it showed.** One node of three shared a core with seven busy loops, and stayed in service. A route then sent export into an endless loop, and that node was taken out as stuck (`loop_on_a_starved_node`).
No session ended. With a half or a quarter of a core it stayed in service.

**Cause.** A loop is interrupted after 100 ms of processor time, and met again while its route is sought. That came to about 200 ms in one step, and a worker is stuck after a second on the clock.

**Fix, for rivals on the same machine.** When a unit of guarded work has taken 10 ms, the watchdog gives its worker and itself a niceness of -10 until the step ends. That goes for every stage.
No limit has changed, so no route is blamed sooner. The case failed in three runs of three before, and passed in six of six after. A loop in import passed in two of two.

**Test.** `a_thread_that_hangs_has_a_higher_priority_until_its_step_ends`. Without the right to raise a priority it shows nothing.

**Cost.** For such a step a worker takes nine times the share of an ordinary thread, also when it only grows a big table. Heartbeats still have three times as much.

**What else we tried.**

- The watchdog was given its lower limit of 20 ms as soon as a step had lasted 250 ms. The node was then taken out in one run of two. It would also let a starved machine blame a sound route sooner, which is worse.
- Export ended its step at the first interruption, and left the search to the next. The node was taken out in two runs of four: the first interruption alone took 1.0 to 1.3 s. So spreading the search cannot be enough.
- A worker that the watchdog saw starved, but running in a guarded unit, counted as stuck after 2 s and not one. With an eighth of a core and no right to raise a priority, the node then stayed in six runs of six, against none of five.
  With a twelfth it was still taken out in three of four, and with three more seconds it was taken out for its lag instead. We did not keep it: a node that got stuck for good just then went after 2.1 s, where G32 promises 1.2,
  and every session that it has a copy of waited as long. That trades a removal that ends no session for a broken bound.

**What is left.** A priority wins nothing under a quota, against another control group, or from a virtual machine's host. Nor does it without the right to raise it, which the packaged unit has.
`NICE=-10 loop_on_a_starved_node` stands in for those, and failed in both runs. With fifteen busy loops one run of three failed too.
Whatever time a loop is allowed, some node is starved enough to need a second for it. To keep such a node in service would hold up its KEEPALIVEs, and the ACKs of all sessions that it has a copy of.

**A second reader** ran the test as root and without privileges. The packaged unit was only read: its `LimitNICE` is enough, and `systemd-analyze` lists `setpriority` among the calls that it allows.
By reading, a limit that allows -10 but not -15 left heartbeats at the ordinary priority, so a hurried worker ran ahead of them. Now a worker is hurried only if -15 is allowed.
The test shows that only under such a limit, which could not be set here. Also by reading, the old niceness comes back within 50 ms of the step's end, and a peer can cause the hurry only with a unit that lasts over 50 ms.
Such a worker does take time from the node's other workers on its core.
A third reader only read that change, and found nothing.

**What is still open, in short.** An endless loop that a route triggers has a node taken out that has only an eighth of a core, if a higher priority wins it no more. No session ended.

**No fix is possible for the rest.** A loop can be told from sound work only by the processor time that it takes, and sound work takes up to tens of milliseconds. A stuck node must be out within 1.2 s on the clock.
So there is always a share of a core at which one bound passes before the other, and the three attempts above each only moved that share. The removal ends no session.
