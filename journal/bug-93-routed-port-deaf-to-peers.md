# Bug 93: under `routed`, a port that dropped the peers' packets ended their sessions

**How it showed.** `testing/cases/routed_port_deaf_to_peers.py`: one node's port dropped the peers' range, as a wrong ACL would. The sessions whose packets the fabric
brought to that node ended, 8 of 24, while the cluster said `settled`.

**Cause.** That of [bug 33](bug-33-door-deaf-to-peers.md): probes come from the service address, and pass. Its fix moves doors, and `routed` has none.

**Fix.** The same silence now has a rack withdraw its routes on trial (`node/src/steering/rack_trial.rs`): for 5 s, or for 20 s if the peer is then heard. `show cluster` names its nodes meanwhile.
The accused is the rack by which the peer last came in. If routes have changed since, a rack that has just begun to announce is tried first, and then one more.

Any peer can pretend, and a route's changes cross the fabric. So:

- No accusation counts for 1.5 s after a rack has come or gone. A peer whose way in has failed accuses nobody for a third of the hold time, or 4 s at least.
- In 20 minutes one peer can have only two racks tried.
- After a trial that did not help, the next within 20 minutes takes two peers. One whose ACKs arrive is alive, and gets three trials. So peers that die one by one do not keep a route flapping.
- From the fourth in a row each trial lasts twice as long as the one before, up to 64 times.
- A node withdraws only while another is better. If two peers accuse the last rack that announces, the others come back first, and it is then spared that for a while.
  A rack that has had to come back is not accused for 3 s, so that the others get their turn.

**Tests.** The stories in `testing/sim/src/script/stories/racks.rs`, first of all `a_port_that_drops_only_the_peers_packets_ends_no_session`.

**Cost.** A healthy rack's route can now flap: once for a peer that dies silently, with the cluster `degraded` for 5 s. A peer that pretends, or whose link keeps failing for a few seconds,
can keep two racks withdrawn for most of the time, and the cluster `degraded`. The whole rack withdraws for one port, and in both IP versions.
While the fault lasts, its peers are cut off for 2 to 3 s at the end of each trial. After a long fault the rack may stay withdrawn for up to 21 minutes, unless it is needed or its nodes are restarted. The nodes have one new message.

**Not taken.** Probes in the peer's name would need no trust in silence, but a fabric that filters sources drops them. Trying the node before its rack would take a second round whenever the fault is the router's.

**Wrong guesses.** That one futile trial should silence every lone peer, and that a rack may be accused again as soon as it is back. We added this fault to the end of the routed seeds that draw a partial one,
often within a second of another node's return, and 5 of 120 lost a session. In three, all racks were accused at once, so none withdrew.

**What is left.** 2 of 200 such seeds still lose one. A silent peer that is alone is not helped for 20 minutes after a futile trial of its rack, and a fault that begins just as routes change can make a peer spend its two trials on sound racks. Peers with several addresses can have every rack tried, so routers must not damp the service addresses, as before.
