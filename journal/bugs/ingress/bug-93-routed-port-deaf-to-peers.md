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
- A node withdraws only while another is better. If two peers accuse the last rack that announces, the others come back first. Those peers must be heard before they can do that again.
  A rack that has had to come back is not accused for 3 s, so that the others get their turn.

**Tests.** The stories in `testing/sim/src/script/stories/racks.rs`, first of all `a_port_that_drops_only_the_peers_packets_ends_no_session`.

**Cost.** A healthy rack's route can now flap: once for a peer that dies silently, with the cluster `degraded` for 5 s. A peer that pretends, or whose link keeps failing for a few seconds,
can keep two racks withdrawn for most of the time, and the cluster `degraded`. The whole rack withdraws for one port, and in both IP versions.
While the fault lasts, its peers are cut off for 2 to 3 s at the end of each trial. After a long fault the rack may stay withdrawn for up to 21 minutes, unless it is needed or its nodes are restarted. The nodes have one new message.

**Not taken.** Probes in the peer's name would need no trust in silence, but a fabric that filters sources drops them. Trying the node before its rack would take a second round whenever the fault is the router's.

**Wrong guesses.** That one futile trial should silence every lone peer, and that a rack may be accused again as soon as it is back. We added this fault to the end of the routed seeds that draw a partial one,
often within a second of another node's return, and 5 of 120 lost a session. In three, all racks were accused at once, so none withdrew.

**What is left.** A peer that was alone could get no trial, which was [bug 131](bug-131-lone-peer-after-a-futile-trial.md). Peers with several addresses can have every rack tried, again and again,
so routers must not damp the service addresses, as before. No rule can stop that and save every session: when each rack is accused, any of them may be the faulty one.

## A second reader

In the simulator, one to eight peers fell silent and answered again for up to 80 s, and at some point one rack got one of six real faults. Without a real fault, no session ended and one rack always announced.
With one, the pretenders cost others their sessions in three ways:

- A trial counts in both IP versions, so no rack was better than one that had really lost IPv6. One peer could keep all packets there, and with four, 22 of 84 runs lost a session. The failure detector now ignores
  suspicions when it judges a fault that probes have shown (`a_peer_that_pretends_does_not_keep_all_packets_at_a_rack_that_loses_ipv6`, and three rows of its table).
- The last rack was spared after a trial, whoever accused it next. Now it is spared only the peers that have stayed silent (`no_peers_use_up_the_last_racks_trial_for_others`).
- While peers in all racks were silent at once, none withdrew. Now the first rack gives way after 1 s (`peers_that_accuse_all_racks_at_once_…`). So such a silence has routes flap, where it may have moved none.

None of 84 runs lost a session after each of these fixes. A fault just after a node's return still did in up to 7 of 300: a trial that had helped was counted as futile, and a lone peer got no second one.
Its answer had come before all the rack's nodes had withdrawn, or had gone to another rack, or its session had moved. Now the first node's withdrawal counts, and so does a peer that falls silent just as the rack comes back
(`a_trial_has_helped_as_soon_as_…`, `a_lone_peer_that_falls_silent_as_a_rack_comes_back_…`). A wrong guess there was that the peer had spent its two racks.

Seed 322 showed that trials could end a session by themselves. A rack dropped one peer's flow outwards, at its owner and its first standby. Each withdrawal has all sessions probed for 4 s, and each probe began the detours afresh,
so the second standby never got its turn. Now only the first of such a series does (`a_session_finds_its_sound_standby_while_routes_keep_changing`).
With that change alone on 21ecc60, the seed passes.

A node on trial was also not `ready`, so peers could hold `stratus wait` up for 21 minutes. Now it is. `wait --redundant` still waits.
The case passed on real processes, where `show cluster` said `degraded` and named the node. It speaks of doors, though `routed` has none.
