# Bug 16: a node without the log answered with withdrawn routes

**How it showed.** A follower lost its large packets. It showed a withdrawn route for as long as that lasted (`stale_node_answers`), and ignored
SIGTERM (`stale_node_never_stops`).

**Cause.** Heartbeats alone counted as being in touch, and they told a follower of no more than its own log had. Its request to leave, and the answer,
both went by the lane that was broken.

**Fix.** A heartbeat says how far the leader has applied the log. A node that lacks some of what the leader had a second ago is behind: its API waits
another second for it to catch up, and then answers 503. The request to leave goes with the heartbeats. The log still judges it, in turn with all
other departures, and a heartbeat tells a node that is out of service that it may exit.

The same measure is taken of the worker. A node that is out of service, so that the log no longer waits for it, lists no routes while its Loc-RIB is a
second behind. Since [bug 261](bug-261-woken-node-answers.md) it waits for its table instead (`a_table_that_is_behind_the_log_is_not_shown`).

**Test.** `a_node_that_gets_no_log_knows_that_it_is_behind` and `a_node_that_gets_no_log_is_let_go` in `cluster/tests/faults/durability.rs`.

**Cost.** A heartbeat has two more fields. A request to leave that is lost is repeated after a second.

**Wrong guesses.** Letting such a node exit after the hold time, like one without a majority, would take its vote from the leases without asking
whether the others can spare it.

**A second reader** looked for false refusals: three peers kept replacing 384,000 routes each on four cores, and none of 702 `show cluster` was refused.

**A second reader** tried it on three and four nodes, with large packets lost in one direction only, and at the leader. `show route`, `explain`, `config show` and `peer enable` were refused or right.
