# Bug 41: a node without the log ignored SIGTERM

**How it showed.** A follower lost its large packets, was taken out of service, and never exited (`stale_node_never_stops`).

**Cause.** Its request to leave, and the answer, both went by the lane that was broken.

**Fix.** The request goes with the heartbeats, and a heartbeat tells the node that it may exit.

**Test.** `a_node_that_gets_no_log_is_let_go`. [Bug 16](../answers/bug-16-stale-node-answers.md) was mended with it, and its file has the cost and the wrong guess.

**A second reader** tried it on three and four nodes, at the leader, and with the loss in one direction only. The node exited within 0.3 s each time.
