# The journal

One entry for each design decision: the problem, what was tried and measured, and what we guessed wrong.
An entry describes the code and the figures of its day. [The architecture](../docs/architecture.md) and [the performance page](../docs/performance.md) describe the present.

- **To learn the design,** read [one-log](one-log.md), [movable-tcp](movable-tcp.md), [session-journal](session-journal.md), [one-quiet-barrier](one-quiet-barrier.md) and [exact-export](exact-export.md).
- **Before you change a mechanism,** read its entries below, and look for a patch in [the experiments](../experiments/README.md).
- **To look up a bug** by its number, see [bugs](bugs.md). For an unfamiliar word, see [words](words.md).

## The idea

| question | entries |
| --- | --- |
| How does Stratus compare with earlier work? | [earlier-work](earlier-work.md) |
| Why does every node have the whole Loc-RIB? | [whole-loc-rib](whole-loc-rib.md) |
| What did the reshaping change, and what has it cost? | [reshaping](reshaping.md) |
| Which code lives in which crate, and why are sessions not one? | [layout](layout.md) |

## Sessions

| question | entries |
| --- | --- |
| Why a TCP of our own, and how does a connection move? | [movable-tcp](movable-tcp.md) |
| Can a peer be made to resend before its timer fires? | [waking-peers](waking-peers.md) |
| How fast may a node send, and why did its common window go? | [declared-rate](declared-rate.md), [one-window](one-window.md) |
| How is a long or lossy path filled? | [far-peers](far-peers.md) |
| What does a burst wait for, and how far is it from its roofline? | [burst-latency](burst-latency.md) |
| Where does a burst wait between sites? | [far-bursts](far-bursts.md) |
| What does TCP-MD5 cost, and why? | [signing](signing.md) |
| How does a live session change its key? | [key-chains](key-chains.md) |
| How does a session with TCP-AO move? | [tcp-ao](tcp-ao.md) |
| How does one cluster peer in two ASes, and at several addresses? | [local-as](local-as.md) |
| What does an export pass cost to send, and what do cheaper ACKs gain? | [cost-of-sending](cost-of-sending.md) |
| How do standbys stay exact copies? | [session-journal](session-journal.md) |
| How much may be on a link between nodes, and who goes first? | [link-credit](link-credit.md) |
| How is a session cut into objects, and why does an idle one sleep? | [session-objects](session-objects.md) |
| What does it take to serve 20,000 sessions? | [many-sessions](many-sessions.md) |
| What moves with a session, and when do its timers stand still? | [moving-timers](moving-timers.md) |
| How much input may all sessions together be offered? | [intake](intake.md) |
| Why does no commit wait for a chunk? | [chunks-ahead](chunks-ahead.md) |
| How does a flood of packets cost nobody else, and which node gets which peer? | [floods](floods.md), [slot-hash](slot-hash.md) |
| How does a packet reach its owner, on one segment and across racks? | [doors](doors.md), [routed-steering](routed-steering.md) |
| And where neither ARP nor BGP can move the address? | [steering-hook](steering-hook.md) |
| Why does a planned move cost a peer no retransmission? | [replay-buffer](replay-buffer.md) |
| Why our own codec, and what where the RFCs leave a choice? | [bgp-codec](bgp-codec.md) |
| What is done about attributes that harm other routers? | [poisoned-attributes](poisoned-attributes.md), [peer-software](peer-software.md) |
| How are a restarting peer's routes kept? | [graceful-restart](graceful-restart.md) |

## Routes

| question | entries |
| --- | --- |
| How do changes get from sessions to shards? | [feed](feed.md) |
| How does a shard move without a stall? | [standby-shards](standby-shards.md) |
| Must a route that keeps changing wait for a barrier? | [contested-routes](contested-routes.md) |
| How are copies renewed without delaying changes? | [background copies](background-copies.md) |
| What moves when a node is added? | [placement](placement.md) |
| Why do an update group's clients share a node? | [placement-by-group](placement-by-group.md) |
| How does a node decide on several threads? | [lanes](lanes.md) |
| What do ranked decisions cost, and larger steps in a round? | [ranked-decisions](ranked-decisions.md), [larger-rounds](larger-rounds.md) |
| How does each family get a table of its own? | [tables](tables.md) |
| How did a family become one file, and what do unused ones cost? | [family-seam](family-seam.md) |
| When may a route be withdrawn, and from whom? | [one-quiet-barrier](one-quiet-barrier.md), [withdraw-barrier](withdraw-barrier.md) |
| How are paths stored, filtered and chosen? | [rib-layout](rib-layout.md), [compact-paths](compact-paths.md), [policy](policy.md), [term-index](term-index.md) |
| How does a new import policy reach four million paths? | [reimport](reimport.md) |
| How do import and export policy change together? | [one-cut](one-cut.md), [policy-versions](policy-versions.md) |

## Export

| question | entries |
| --- | --- |
| How does a client that is slower than the churn get its End-of-RIB? | [end-of-rib](end-of-rib.md) |
| How is a client served without a copy of what it holds? | [exact-export](exact-export.md), [merging-views](merging-views.md), [export](export.md), [update-groups](update-groups.md), [many-policies](many-policies.md), [carrier](carrier.md) |
| How does the Loc-RIB know what a route was, and what does that cost? | [loc-rib-views](loc-rib-views.md) |
| How does what a peer holds move with its session? | [moving-views](moving-views.md) |
| How is work shared when every client wants other VPNs? | [rt-constrain](rt-constrain.md) |
| How does a moved VPN route arrive before its withdrawal? | [withdrawal-order](withdrawal-order.md) |
| How do PEs keep sharing output through a takeover? | [vpn-takeover](vpn-takeover.md) |
| Why did six million VPN routes take so long to load? | [vpn-load](vpn-load.md), [vpn-memory](vpn-memory.md) |
| How do clients that keep up share their output? | [shared-stream](shared-stream.md) |
| How do slow clients share theirs, and how far apart are costly passes? | [slow-readers](slow-readers.md) |
| Where does a chunk end, whatever the size of the routes? | [chunk-size](chunk-size.md), [keeping-what-fits](keeping-what-fits.md) |
| How do many update groups share one step? | [factored-encoder](factored-encoder.md) |
| Where did a carrier's burst wait? | [carrier-burst](carrier-burst.md) |
| What does a death add to a burst? | [after-a-death](after-a-death.md) |
| What runs beside the thread that applies and exports? | [first-thread](first-thread.md) |
| How do streams go on while copies are made? | [streams-beside-copies](streams-beside-copies.md) |
| What ends a turn of export? | [turns-by-time](turns-by-time.md) |
| How do ADD-PATH and locations fit in? | [several-paths](several-paths.md) |

## Pacing and latency

| question | entries |
| --- | --- |
| When is a change sent, and when held back? | [pacing](pacing.md) |
| Why does no peer's change wait for another's flood? | [urgent-before-bulk](urgent-before-bulk.md) |
| How much may a flood have on its way, near and far? | [distance-and-credit](distance-and-credit.md) |
| Where does a small change wait, and how far apart may sites be? | [round-trips](round-trips.md), [sites](sites.md), [shards-near-the-leader](shards-near-the-leader.md) |
| What held signed sessions back between sites? | [signed-sites](signed-sites.md) |
| How do floods merge, and why does no End-of-RIB pass them? | [merging-floods](merging-floods.md) |
| How far may a flood run ahead of export, and why does a cold start wait? | [export-debt](export-debt.md) |
| Why was a join slow while routes changed? | [joins-under-change](joins-under-change.md) |
| What bounds the work for thousands of clients that are behind, and why was a joiner slow beside them? | [ranges-in-a-crowd](ranges-in-a-crowd.md), [running-ahead](running-ahead.md) |
| Where does the processor time of a flap or a burst go? | [flap-cost](flap-cost.md), [route-cost](route-cost.md), [large-changes](large-changes.md), [burst-cost](burst-cost.md) |

## Cluster

| question | entries |
| --- | --- |
| Why one Raft log? | [one-log](one-log.md) |
| What does a decision cost in Raft, and who gets which work? | [cluster-log](cluster-log.md) |
| Which node is faulty, and what is the least remedy? | [failure-detection](failure-detection.md) |
| How is a port found that fails in part, and how are its sessions kept? | [watching-the-ways](watching-the-ways.md) |
| How do heartbeats survive loss, and find a lossy or slow node? | [heartbeats-over-udp](heartbeats-over-udp.md) |
| How is a dead node told from a busy one, and how soon? | [detection-time](detection-time.md), [one-late-thread](one-late-thread.md) |
| How does a busy cluster go on before a node is called dead? | [suspension](suspension.md) |
| How is the next leader found at the first try? | [elections](elections.md) |
| What may the others do while a slot has no copy in reach? | [slots-out-of-reach](slots-out-of-reach.md) |
| What survives a loss of power, and why can no rival cluster form? | [generations](generations.md) |
| Why is a cluster created once, and how do its voters change? | [cluster-identity](cluster-identity.md) |
| What keeps a removed node's key from forging a configuration? | [secret-after-removal](secret-after-removal.md) |
| How do sessions move to a release with another protocol? | [upgrade](upgrade.md) |
| Who decides that a node may stop, and how do survivors go on? | [maintenance](maintenance.md) |
| How does a drain show that the peers are heard without the node? | [peer-check](peer-check.md) |
| How does a configuration of 50 MB reach every node? | [long-configuration](long-configuration.md) |
| How does `config diff` know which sessions will end? | [sessions-at-risk](sessions-at-risk.md) |
| Who may link, ask and change? | [access](access.md) |
| When can a rollback be promised? | [rollbacks](rollbacks.md) |
| How do several authors share one configuration? | [several-authors](several-authors.md) |
| Who holds a shutdown, a drain or an own route, and who may write when? | [one-model-of-orders](one-model-of-orders.md), [turns-of-writers](turns-of-writers.md) |
| How do many programs add peers at once? | [editing-peers](editing-peers.md) |
| Which pod may create the cluster, and when is a node's name resolved? | [image-and-kubernetes](image-and-kubernetes.md) |

## Program

| question | entries |
| --- | --- |
| How does a node use its cores? | [threads](threads.md) |
| Which thread has which connection? | [threads-and-links](threads-and-links.md) |
| How do nodes outlive the loss of their own switch? | [second-path](second-path.md) |
| What did a second reader find in the threaded node? | [second-reading](second-reading.md) |
| What happens when a route triggers a panic or an endless loop? | [containing-bugs](containing-bugs.md) |
| What happens when a copy cannot apply a journal record? | [damaged-copies](damaged-copies.md) |
| What did the fixes of protocol 16 cost? | [cost-of-protocol-16](cost-of-protocol-16.md) |
| Where do the memory and an idle node's time go? | [memory](memory.md), [idle](idle.md) |
| How does a node stay inside a budget, and which peer pays? | [memory-budget](memory-budget.md), [tombstones](tombstones.md), [hold-down](hold-down.md) |

## Operations and features

| question | entries |
| --- | --- |
| How do rollbacks, listings, events and upgrades work? | [operating](operating.md) |
| How are `why`, searches and the preview of a change answered at no cost to routing? | [asking-why](asking-why.md), [loss-guard](loss-guard.md) |
| How does an operator move in, check the network, and learn who did what? | [moving-in](moving-in.md), [doctor](doctor.md), [audit-trail](audit-trail.md) |
| How do sixty customers share one policy, and where does our default route live? | [policy-for-many-peers](policy-for-many-peers.md) |
| How are flaps and each peer's routes counted across nodes? | [watching-peers](watching-peers.md) |
| How do counters and paths' ages outlive a failover? | [counters-and-ages](counters-and-ages.md) |
| What does the page's propagation time measure? | [propagation-time](propagation-time.md) |
| What is left when the whole cluster is lost? | [outliving-the-cluster](outliving-the-cluster.md), [end-of-rib-waits](end-of-rib-waits.md) |
| When may End-of-RIB be sent? | [end-of-rib-waits](end-of-rib-waits.md) |
| Why does a peer's first route wait? | [first-route-waits-for-disks](first-route-waits-for-disks.md) |
| How can BFD be fast, and outlive a takeover? | [bfd-with-peers](bfd-with-peers.md) |
| How do ROAs and IGP costs reach every shard alike? | [facts-from-outside](facts-from-outside.md) |
| How are they learned without I/O, and without BGP-LS? | [inputs](inputs.md), [kernel-costs](kernel-costs.md) |
| How is each route's past kept? | [route-history](route-history.md) |
| When has a change arrived? | [receipts](receipts.md) |
| How is a peer drained, and a route originated? | [drains-and-own-routes](drains-and-own-routes.md), [drain-all-clear](drain-all-clear.md) |
| How do events reach syslog as one stream? | [syslog](syslog.md) |
| What becomes of a path whose next hop BGP-LS has lost? | [unreachable-next-hops](unreachable-next-hops.md) |
| How does a BMP collector see one router, and stay right? | [bmp](bmp.md) |

## Evidence

| question | entries |
| --- | --- |
| What do the checks see, and what not? | [simulator](simulator.md), [lab-checker](lab-checker.md), [outside-check](outside-check.md) |
| Does release 0.3 keep its promises, and how fast is it? | [check-of-0.3](check-of-0.3.md), [its new mechanisms](check-of-0.3-mechanisms.md), [figures-of-0.3](figures-of-0.3.md) |
| Does release 0.2 keep its promises? | [last-check-of-0.2](last-check-of-0.2.md), [cases-of-0.2](cases-of-0.2.md) |
| What have the fixes since 0.2.0 cost, and which were undone? | [fixes-after-0.2](fixes-after-0.2.md) |
| Do the operator's tools and the installation do what was asked? | [operators-check](operators-check.md) |
| Can a newcomer follow the manual? | [reading-the-manual](reading-the-manual.md) |
| Which suspected faults were tried? | [doubts](doubts.md) |
| Which known issues are limits? | [checked-limits](checked-limits.md) |
| Why do the simulator and the lab share a reference? | [one-reference](one-reference.md) |
| How are deaths, floods and far links timed? | [bystanders](bystanders.md), [lab-relay](lab-relay.md) |
| What keeps an old bug from coming back, and does each attack bite? | [tests-that-bite](tests-that-bite.md) |
| How does `make test` share the machine? | [quick-test](quick-test.md) |
| How does one machine play a network, and what did real ones show? | [rig](rig.md), [separate-machines](separate-machines.md), [their figures](figures-from-separate-machines.md), [own-hardware](own-hardware.md) |
| What does an hour of faults do? | [chaos](chaos.md) |
| How are the figures taken, and against what? | [measuring](measuring.md), [full-sizes](full-sizes.md), [first-version](first-version.md) |
| What can grow, how far, and who pays? | [bounds](bounds.md) |
| Which test guards each old defect? | [defects](defects.md) |
| Which bugs are mended or open, and what did the fixes cost? | [bugs](bugs.md), [cost-of-the-fixes](cost-of-the-fixes.md), [cost-of-exact-export](cost-of-exact-export.md), [cost-of-protocol-17](cost-of-protocol-17.md), [checks-of-protocol-17](checks-of-protocol-17.md), [cost-of-protocol-18](cost-of-protocol-18.md), [cost-of-protocol-20](cost-of-protocol-20.md), [checks-of-protocol-18](checks-of-protocol-18.md), [changed-tests](changed-tests.md) |
| How fast is it beside the release f675947c? | [speed-as-deployed](speed-as-deployed.md), [figures-of-0.2](figures-of-0.2.md) |
| Where does the time go, and what should be sped up first? | [where-the-time-goes](where-the-time-goes.md) |
| What is built, and not in the program? | [shelved-work](shelved-work.md) |
| Which designs lost? | [trade-offs](trade-offs.md) |
