# Open: bug 118, an endless loop has a starved node taken out

**How it showed.** One node of three shared a core with seven busy loops, and stayed in service. A route then sent export into an endless loop, and that node was taken out as stuck (`loop_on_a_starved_node`).
No session ended. With a half or a quarter of a core it stayed in service.

**Cause.** A loop is interrupted after 100 ms of processor time, and met again while its route is sought. That came to about 200 ms in one step, and a worker is stuck after a second on the clock.

**What we tried.** The watchdog was given its lower limit of 20 ms as soon as a step had lasted 250 ms. With an eighth of a core the node was then taken out in one run of two, and with a sixteenth in both.
It would also let a starved machine blame a sound route sooner, which is worse, so it was not kept.

**What is left.** Whatever time a loop is allowed, some node is starved enough to need a second for it. To keep such a node in service would hold up its KEEPALIVEs, and the ACKs of all sessions that it has a copy of.
Spreading the search over several steps would help with an eighth of a core, and was not built.
