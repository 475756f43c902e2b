//! Members on virtual time, joined by links that keep order, lose their tails, and can be cut.
//! The heartbeat lane carries datagrams: what it loses is gone, and holds nothing else up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stratus_cluster::{
    Change, ClusterId, DiskFile, Lane, Map, Member, NodeId, NodeSettings, Output, RETRY_AFTER,
    Refusal, Settings, Setup, Status, Ticket, Timing,
};

use crate::checker::Checker;
use crate::worker::{TICK, Worker};

pub(crate) const FIRST_CLUSTER: ClusterId = ClusterId(1);
const LANES: [Lane; 2] = [Lane::Heartbeat, Lane::Log];

pub(crate) fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub(crate) fn id(node: usize) -> NodeId {
    NodeId::of(&format!("n{node}"))
}

pub(crate) fn settings(nodes: impl IntoIterator<Item = usize>, text: &str) -> Settings {
    let listed = nodes.into_iter().map(|node| NodeSettings {
        name: format!("n{node}"),
        zone: None,
    });
    Settings {
        text: text.into(),
        history: String::new(),
        nodes: listed.collect(),
        vips: 3,
        timing: Timing::default(),
        import_fingerprint: 0,
    }
}

enum Input {
    Message {
        from: usize,
        lane: Lane,
        connection: u64,
        bytes: Bytes,
    },
    Link {
        to: usize,
        lane: Lane,
        up: bool,
    },
    Saved {
        ticket: u64,
        bytes: Bytes,
        displaces: bool,
    },
}

pub(crate) struct Process {
    pub(crate) member: Member,
    pub(crate) worker: Worker,
    pub(crate) paused: bool,
    pub(crate) done: BTreeMap<Ticket, Result<(), Refusal>>,
    inbox: BTreeMap<(Instant, u64), Input>,
    pub(crate) wake: Instant,
    tick: Instant,
    next_calls: Instant,
    /// It waits for a processor until then.
    runnable: Instant,
}

#[derive(Default)]
pub(crate) struct Machine {
    pub(crate) process: Option<Process>,
    pub(crate) disk: Option<Bytes>,
    pub(crate) disk_full: bool,
    /// Added to the time of each save.
    pub(crate) disk_delay: Duration,
    pub(crate) lacks_file: bool,
    /// The id in its file, if that is not the first cluster's.
    pub(crate) cluster: Option<ClusterId>,
    /// What its saves have displaced.
    pub(crate) kept: Vec<Bytes>,
    /// Its link is busy until then.
    sending_until: Option<Instant>,
}

/// One direction of a connection.
#[derive(Default)]
struct Pipe {
    connection: u64,
    last_arrival: Option<Instant>,
    held: Vec<Bytes>,
}

pub(crate) struct World {
    pub(crate) now: Instant,
    pub(crate) rng: StdRng,
    pub(crate) machines: Vec<Machine>,
    pub(crate) file: Settings,
    pub(crate) checker: Checker,
    /// The size of the batch that each worker proposes every tick.
    pub(crate) load: Option<usize>,
    /// Every slot has routes. Otherwise none has a session.
    pub(crate) has_routes: bool,
    /// The longest that a process waits for a processor after each turn.
    pub(crate) starvation: Duration,
    /// All that a node sends shares one link of this speed.
    pub(crate) mbit_s: Option<u64>,
    pub(crate) messages: usize,
    /// All that this node sends on the log's lane is lost, as if only small packets got through.
    pub(crate) black_hole: Option<usize>,
    /// From one node to another, the log's connection stands still from its first long message on.
    pub(crate) small_mtu: BTreeSet<(usize, usize)>,
    /// All that is sent to this node on the log's lane is lost.
    pub(crate) deaf_to_log: Option<usize>,
    /// These nodes lose such a share of all that they send.
    pub(crate) loss: Vec<(usize, f64)>,
    /// And these of all else that is sent to them.
    pub(crate) loss_towards: Vec<(usize, f64)>,
    /// Added to all that one node sends to another.
    pub(crate) delays: BTreeMap<(usize, usize), Duration>,
    /// Each message that this node sends is held up by chance, for at most so long.
    pub(crate) jitter: Option<(usize, Duration)>,
    /// How long after its start a node first calls those that were removed.
    pub(crate) call_delay: Duration,
    /// Nodes that were removed, and that those which know it still call.
    pub(crate) former: Vec<usize>,
    /// Otherwise the first node that starts creates the cluster, from its file.
    pub(crate) is_created: bool,
    ids: Vec<NodeId>,
    pipes: BTreeMap<(usize, usize, Lane), Pipe>,
    cuts: BTreeSet<(usize, usize)>,
    /// Connections that broke while cut, of which the ends learn at the heal.
    severed: BTreeSet<(usize, usize)>,
    sequence: u64,
}

impl World {
    /// Machines for `nodes` nodes, all configured and none running.
    pub(crate) fn new(nodes: usize, seed: u64) -> World {
        crate::said::listen();
        World {
            now: Instant::now(),
            rng: StdRng::seed_from_u64(seed),
            machines: (0..nodes).map(|_| Machine::default()).collect(),
            file: settings(0..nodes, "file"),
            checker: Checker::default(),
            load: Some(64),
            has_routes: false,
            starvation: Duration::ZERO,
            mbit_s: None,
            messages: 0,
            black_hole: None,
            small_mtu: BTreeSet::new(),
            deaf_to_log: None,
            loss: Vec::new(),
            loss_towards: Vec::new(),
            delays: BTreeMap::new(),
            jitter: None,
            call_delay: Duration::ZERO,
            former: Vec::new(),
            is_created: false,
            ids: (0..nodes).map(id).collect(),
            pipes: BTreeMap::new(),
            cuts: BTreeSet::new(),
            severed: BTreeSet::new(),
            sequence: 0,
        }
    }

    pub(crate) fn running(nodes: usize, seed: u64) -> World {
        let mut world = World::new(nodes, seed);
        world.has_routes = true;
        (0..nodes).for_each(|node| world.start(node));
        world.settle();
        world
    }

    pub(crate) fn start(&mut self, node: usize) {
        self.kill(node);
        if !std::mem::replace(&mut self.is_created, true) {
            self.machines[node].disk =
                Some(DiskFile::create(FIRST_CLUSTER, self.file.clone()).to_bytes());
        }
        let seed: u64 = self.rng.random();
        let setup = Setup {
            name: format!("n{node}"),
            mac: [2, 0, 0, 0, 0, node as u8],
            seed,
            entropy: u128::from(seed).to_le_bytes(),
            cluster: self.cluster_of(node),
            doubts_id: self.machines[node].lacks_file,
            first_slots: |_| Default::default(),
            is_standalone: self.file.nodes.len() == 1,
            settings: self.file.clone(),
            disk: self.machines[node].disk.clone(),
            called_within: self.call_delay * 2,
        };
        self.machines[node].process = Some(Process {
            member: Member::new(setup, self.now),
            worker: Worker::default(),
            paused: false,
            done: BTreeMap::new(),
            inbox: BTreeMap::new(),
            wake: self.now,
            tick: self.now,
            next_calls: self.now + self.call_delay,
            runnable: self.now,
        });
        (0..self.machines.len()).for_each(|other| self.reconnect(node, other));
    }

    fn cluster_of(&self, node: usize) -> ClusterId {
        self.machines[node].cluster.unwrap_or(FIRST_CLUSTER)
    }

    /// Does what `stratus cluster recover` does on the first of these nodes, gives them all its file, and starts them.
    pub(crate) fn recover(&mut self, nodes: &[usize]) {
        nodes.iter().for_each(|&node| self.kill(node));
        let (cluster, disk) = (
            ClusterId(self.rng.random()),
            &mut self.machines[nodes[0]].disk,
        );
        let old = DiskFile::decode(disk.as_ref().unwrap()).unwrap();
        self.file = settings(nodes.iter().copied(), &old.settings().text);
        *disk = Some(
            old.successor(cluster, self.file.clone(), old.version() + 1)
                .to_bytes(),
        );
        nodes
            .iter()
            .for_each(|&node| self.machines[node].cluster = Some(cluster));
        nodes.iter().for_each(|&node| self.start(node));
    }

    /// A power cut: nobody is told, and some of what it had sent never arrives.
    pub(crate) fn kill(&mut self, node: usize) {
        self.machines[node].process = None;
        self.checker.process_ended(id(node));
        for (_, pipe) in self
            .pipes
            .iter_mut()
            .filter(|((from, ..), _)| *from == node)
        {
            pipe.connection += u64::from(self.rng.random_bool(0.5));
            pipe.held.clear();
        }
    }

    /// The kernel closes its connections.
    pub(crate) fn crash(&mut self, node: usize) {
        self.kill(node);
        (0..self.machines.len()).for_each(|other| self.reconnect(node, other));
    }

    /// Breaks the connections between two nodes, and makes new ones if they can be made.
    pub(crate) fn reconnect(&mut self, a: usize, b: usize) {
        let is_cut = self.cuts.contains(&(a, b)) || self.cuts.contains(&(b, a));
        let is_possible =
            !is_cut && self.alive().filter(|&node| node == a || node == b).count() == 2;
        for (from, to) in [(a, b), (b, a)].into_iter().filter(|_| a != b) {
            if self.cuts.contains(&(from, to)) {
                self.severed.insert((from, to));
            }
            for lane in LANES {
                let pipe = self.pipes.entry((from, to, lane)).or_default();
                pipe.connection += 1;
                pipe.held.clear();
                if !is_cut {
                    self.deliver(
                        from,
                        to,
                        lane,
                        Input::Link {
                            to: from,
                            lane,
                            up: false,
                        },
                    );
                }
                if is_possible {
                    self.deliver(
                        from,
                        to,
                        lane,
                        Input::Link {
                            to: from,
                            lane,
                            up: true,
                        },
                    );
                }
            }
        }
    }

    /// Tells a node that its connection to another has ended, and makes no new one.
    pub(crate) fn report_closed(&mut self, node: usize, to: usize, lane: Lane) {
        let up = false;
        self.deliver(to, node, lane, Input::Link { to, lane, up });
    }

    /// Silently holds up everything from one node to another.
    pub(crate) fn cut(&mut self, from: usize, to: usize) {
        self.cuts.insert((from, to));
    }

    pub(crate) fn isolate(&mut self, side: &[usize]) {
        for outside in (0..self.machines.len()).filter(|node| !side.contains(node)) {
            for &inside in side {
                self.cut(inside, outside);
                self.cut(outside, inside);
            }
        }
    }

    /// What was held up arrives after all, unless the connection has timed out meanwhile.
    pub(crate) fn heal(&mut self) {
        self.heal_with(0.2);
    }

    /// The same after an outage that no connection has timed out in.
    pub(crate) fn mend(&mut self) {
        self.heal_with(0.0);
    }

    fn heal_with(&mut self, timeouts: f64) {
        let choked = std::mem::take(&mut self.small_mtu);
        for (from, to) in &std::mem::take(&mut self.cuts) | &choked {
            if self.severed.remove(&(from, to)) || self.rng.random_bool(timeouts) {
                self.reconnect(from, to);
            }
            for lane in LANES {
                let held =
                    std::mem::take(&mut self.pipes.entry((from, to, lane)).or_default().held);
                held.into_iter()
                    .for_each(|bytes| self.send(from, to, lane, bytes));
            }
        }
    }

    pub(crate) fn alive(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.machines.len()).filter(|&node| self.machines[node].process.is_some())
    }

    pub(crate) fn process(&mut self, node: usize) -> &mut Process {
        self.machines[node].process.as_mut().unwrap()
    }

    pub(crate) fn worker(&self, node: usize) -> &Worker {
        &self.machines[node].process.as_ref().unwrap().worker
    }

    pub(crate) fn status(&self, node: usize) -> Status {
        self.machines[node]
            .process
            .as_ref()
            .unwrap()
            .member
            .status(self.now)
    }

    pub(crate) fn map(&self, node: usize) -> Arc<Map> {
        self.worker(node).map.clone().unwrap()
    }

    pub(crate) fn has_lease(&self, node: usize) -> bool {
        self.worker(node).lease > Some(self.now)
    }

    pub(crate) fn leader(&self) -> usize {
        self.alive()
            .find(|&node| self.status(node).leader == Some(id(node)))
            .unwrap()
    }

    pub(crate) fn followers(&self) -> Vec<usize> {
        let leader = self.leader();
        self.alive().filter(|&node| node != leader).collect()
    }

    pub(crate) fn submit(&mut self, node: usize, change: Change) -> Ticket {
        let now = self.now;
        let process = self.process(node);
        process.wake = now;
        process.member.submit(change, now)
    }

    /// Has a node prove itself current, and waits for the answer.
    pub(crate) fn proves(&mut self, node: usize) -> bool {
        let ticket = self.begin_read_index(node);
        let done = |world: &World| {
            let process = world.machines[node].process.as_ref().unwrap();
            process.done.get(&ticket).map(Result::is_ok)
        };
        self.wait("an answer", ms(2200), |world| done(world).is_some());
        done(self).unwrap()
    }

    pub(crate) fn begin_read_index(&mut self, node: usize) -> Ticket {
        let now = self.now;
        let process = self.process(node);
        process.wake = now;
        process.member.prove(now)
    }

    /// Submits a change and waits for the answer.
    pub(crate) fn change(&mut self, node: usize, change: Change) -> Result<(), Refusal> {
        let ticket = self.submit(node, change);
        self.wait("an answer", ms(6000), |world| {
            world.machines[node]
                .process
                .as_ref()
                .unwrap()
                .done
                .contains_key(&ticket)
        });
        self.process(node).done[&ticket].clone()
    }

    pub(crate) fn configure(&mut self, node: usize, settings: Settings) -> Result<(), Refusal> {
        let replaces_version = self.map(node).settings_version;
        self.change(
            node,
            Change::Configure {
                settings,
                slots: Default::default(),
                replaces_version,
            },
        )
    }

    /// Waits until every running node is ready, and all agree that nothing is left to do.
    pub(crate) fn settle(&mut self) -> Duration {
        self.wait("the cluster to settle", ms(60_000), |world| {
            world.alive().all(|node| {
                let status = world.status(node);
                let serving = status.map.iter().flat_map(|map| map.in_service()).count();
                status.ready && status.settled && serving == world.alive().count()
            })
        })
    }

    /// Runs until `is_done`, and returns how long that took.
    #[track_caller]
    pub(crate) fn wait(
        &mut self,
        what: &str,
        limit: Duration,
        mut is_done: impl FnMut(&World) -> bool,
    ) -> Duration {
        let began = self.now;
        while !is_done(self) {
            assert!(self.now - began < limit, "waited {limit:?} for {what}");
            self.run(if self.now - began < ms(500) {
                ms(1)
            } else {
                ms(10)
            });
        }
        self.now - began
    }

    pub(crate) fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while let Some((at, node)) = self.next_turn().filter(|&(at, _)| at <= end) {
            self.now = self.now.max(at);
            self.turn(node);
        }
        self.now = end;
    }

    fn next_turn(&self) -> Option<(Instant, usize)> {
        let turns = self
            .machines
            .iter()
            .enumerate()
            .filter_map(|(node, machine)| {
                let process = machine.process.as_ref().filter(|process| !process.paused)?;
                let input = process
                    .inbox
                    .first_key_value()
                    .map_or(process.wake, |(&(at, _), _)| at);
                Some((
                    input
                        .min(process.wake)
                        .min(process.tick)
                        .max(process.runnable),
                    node,
                ))
            });
        turns.min()
    }

    fn turn(&mut self, node: usize) {
        let now = self.now;
        let mut process = self.machines[node].process.take().unwrap();
        while let Some(entry) = process
            .inbox
            .first_entry()
            .filter(|entry| entry.key().0 <= now)
        {
            self.feed(node, &mut process.member, entry.remove());
        }
        if now >= process.next_calls {
            process.next_calls = now + RETRY_AFTER;
            self.give_notice(node, &process.member);
        }
        if now >= process.tick {
            process.tick = now + TICK;
            let has_source =
                process.worker.copying_since.is_some() && self.has_table(&process.worker);
            for request in process.worker.tick(self.load, has_source, now) {
                if !self.has_routes && matches!(request, stratus_cluster::Request::Declare { .. }) {
                    continue;
                }
                process.member.handle_request(request, now);
            }
        }
        process.wake = process.member.step(now);
        process.runnable = now
            + Duration::from_micros(20)
            + self.starvation.mul_f64(self.rng.random::<f64>().powi(4));
        while let Some(output) = process.member.poll_output() {
            self.carry_out(node, &mut process, output);
        }
        self.machines[node].process = Some(process);
    }

    fn give_notice(&mut self, node: usize, own: &Member) {
        for other in self.former.clone() {
            if !self.cuts.contains(&(node, other))
                && !own.trusted().contains(self.ids[other])
                && self.cluster_of(node) == self.cluster_of(other)
                && let Some(process) = self.machines[other]
                    .process
                    .as_mut()
                    .filter(|it| !it.paused)
            {
                process.member.handle_notice(own.notice(), self.now);
            }
        }
    }

    fn has_table(&self, copier: &Worker) -> bool {
        let generation = |worker: &Worker| worker.map.as_ref().map(|map| map.generation);
        self.alive().map(|node| self.worker(node)).any(|source| {
            source.copying_since.is_none() && generation(source) == generation(copier)
        })
    }

    fn feed(&mut self, node: usize, member: &mut Member, input: Input) {
        match input {
            Input::Message {
                from,
                lane,
                connection,
                bytes,
            } => {
                if self.pipes[&(from, node, lane)].connection == connection {
                    member.handle_message(self.ids[from], lane, bytes, self.now);
                }
            }
            Input::Link { to, lane, up } => member.handle_link(self.ids[to], lane, up, self.now),
            Input::Saved {
                ticket,
                bytes,
                displaces,
            } => {
                let machine = &mut self.machines[node];
                if !machine.disk_full {
                    let old = machine.disk.replace(bytes);
                    machine.kept.extend(old.filter(|_| displaces));
                }
                member.handle_saved(ticket, !machine.disk_full, self.now);
            }
        }
    }

    fn carry_out(&mut self, node: usize, process: &mut Process, output: Output) {
        match output {
            Output::Send { to, lane, bytes } => {
                self.messages += 1;
                let to = self.ids.iter().position(|&id| id == to).unwrap();
                self.send(node, to, lane, bytes);
            }
            Output::Event(event) => {
                self.checker
                    .observe(self.ids[node], &process.worker, &event, self.now);
                process.worker.handle(self.ids[node], event, self.now);
            }
            Output::Save { ticket, file } => {
                let (bytes, displaces) = (file.to_bytes(), file.displaces());
                self.sequence += 1;
                let done =
                    self.now + ms(self.rng.random_range(1..30)) + self.machines[node].disk_delay;
                process.inbox.insert(
                    (done, self.sequence),
                    Input::Saved {
                        ticket,
                        bytes,
                        displaces,
                    },
                );
            }
            Output::Done { ticket, result } => {
                assert!(process.done.insert(ticket, result).is_none())
            }
        }
    }

    fn send(&mut self, from: usize, to: usize, lane: Lane, bytes: Bytes) {
        let pipe = self.pipes.entry((from, to, lane)).or_default();
        let is_choked =
            self.small_mtu.contains(&(from, to)) && (bytes.len() > 1000 || !pipe.held.is_empty());
        if self.cuts.contains(&(from, to)) || is_choked {
            pipe.held.extend((lane != Lane::Heartbeat).then_some(bytes));
        } else if lane != Lane::Log || self.black_hole != Some(from) && self.deaf_to_log != Some(to)
        {
            let connection = pipe.connection;
            self.deliver(
                from,
                to,
                lane,
                Input::Message {
                    from,
                    lane,
                    connection,
                    bytes,
                },
            );
        }
    }

    fn deliver(&mut self, from: usize, to: usize, lane: Lane, input: Input) {
        if self.cluster_of(from) != self.cluster_of(to) {
            return;
        }
        let most_us = if lane == Lane::Log { 2000 } else { 500 };
        let mut sent = self.now;
        if let (Some(mbit_s), Input::Message { bytes, .. }) = (self.mbit_s, &input) {
            let until = &mut self.machines[from].sending_until;
            let takes = Duration::from_nanos(bytes.len() as u64 * 8000 / mbit_s);
            sent = *until.insert(until.map_or(sent, |it| it.max(sent)) + takes);
        }
        // TCP resends after 200 ms, and waits twice as long each time. What follows waits behind it.
        let loss = self.loss.iter().find(|(node, _)| *node == from);
        let loss = loss.or(self.loss_towards.iter().find(|(node, _)| *node == to));
        if let Some(&(_, share)) = loss {
            let losses = (0..3).take_while(|_| self.rng.random_bool(share));
            let wait: Duration = losses.map(|nth| ms(200 << nth)).sum();
            if lane == Lane::Heartbeat && matches!(input, Input::Message { .. }) && !wait.is_zero()
            {
                return;
            }
            sent += wait;
        }
        sent += self.delays.get(&(from, to)).copied().unwrap_or_default();
        if let Some((_, most)) = self.jitter.filter(|&(node, _)| node == from) {
            sent += most.mul_f64(self.rng.random());
        }
        let arrival = sent + Duration::from_micros(self.rng.random_range(50..most_us));
        let last = &mut self.pipes.entry((from, to, lane)).or_default().last_arrival;
        let arrival = *last.insert(last.map_or(arrival, |last| last.max(arrival)));
        self.sequence += 1;
        if let Some(process) = &mut self.machines[to].process {
            process.inbox.insert((arrival, self.sequence), input);
        }
    }
}
