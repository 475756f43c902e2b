//! One node's machine: a disk, a clock, and a process whose threads run the real code.
//!
//! A thread's turn is the program's loop once: take in what is ready, step, collect the output.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr},
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use bgp::Family;
use bytes::Bytes;
use cluster::{
    Change, Event, Lane, Map, Member, NodeId, Output, Request, Settings, Status, Ticket,
};
use node::{
    BfdOrder, BfdOutput, Handover, Liveness, Threads, UplinkNews, UplinkOrder, Worker,
    observe::{SessionInfo, Stats},
};

use crate::{
    network::{
        fabric::Answer,
        frame::{self, Contents, Mac},
        links::News,
        router,
    },
    plan::in_family,
    time::{Dice, Time, micros, millis},
};

/// The packet socket of a stopped worker holds this many frames.
const QUEUED_FRAMES: usize = 2000;

/// Some of a process's threads, as a script names them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Thread {
    Control,
    /// Every thread that works on routes.
    Worker,
    /// One of those. Any number names one.
    OneWorker(usize),
}

impl Thread {
    pub(crate) const BOTH: [Thread; 2] = [Thread::Control, Thread::Worker];
}

/// A process's threads are numbered: this one first, and then its workers.
const CONTROL: usize = 0;

pub(crate) enum Input {
    Link(NodeId, Lane, News),
    Request(Request),
    Saved(u64, bool),
    Event(Event),
    Frame(Bytes),
    Carrier(bool),
    Uplink(Family, Answer),
    /// For the BFD sessions, which share the control thread here: from steering, and from a router.
    BfdOrder(Family, BfdOrder),
    BfdPacket(Family, bfd::Packet),
    /// From one worker to another.
    Handover(usize, usize, Handover),
}

impl Input {
    fn bytes(&self) -> usize {
        match self {
            Input::Link(.., News::Message(bytes)) | Input::Frame(bytes) => bytes.len(),
            Input::Event(Event::Decisions { batch, .. }) => batch.len(),
            _ => 0,
        }
    }

    /// Inputs of one source stay in order. Those of different sources need not.
    fn source(&self) -> u64 {
        match self {
            Input::Link(from, lane, _) => from.0 ^ *lane as u64,
            Input::Frame(_) => 1,
            Input::Handover(from, ..) => 3 + *from as u64,
            _ => 2,
        }
    }
}

#[allow(clippy::large_enum_variant, reason = "only a few wait at a time")]
pub(crate) enum Effect {
    Member(Output),
    Message(NodeId, Lane, Bytes),
    Request(Request),
    Frame(Bytes),
    Forwarded(Bytes),
    Uplink(Family, UplinkOrder),
    Bfd(Family, BfdOutput),
    Handover(usize, usize, Handover),
}

impl Effect {
    fn bytes(&self) -> usize {
        match self {
            Effect::Member(Output::Send { bytes, .. })
            | Effect::Message(.., bytes)
            | Effect::Frame(bytes)
            | Effect::Forwarded(bytes) => bytes.len(),
            _ => 0,
        }
    }
}

/// A thread's input, and whether it gets to run.
#[derive(Default)]
pub(crate) struct Schedule {
    inbox: Vec<Input>,
    /// When it wants its next turn, and when it will get it.
    pub(crate) due: Option<(Time, Time)>,
    pub(crate) stopped: bool,
    /// Its last turn lasts until then.
    pub(crate) busy_until: Time,
    /// It was stopped between making this output and sending it.
    pub(crate) unsent: Vec<Effect>,
}

pub(crate) struct Process {
    liveness: Liveness,
    address: Ipv4Addr,
    member: Member,
    pub(crate) workers: Vec<Worker>,
    placement: Threads,
    threads: Vec<Schedule>,
    /// When the last handover between each two workers arrives.
    pub(crate) handed_over: BTreeMap<(usize, usize), Time>,
    /// Tells this process from the machine's earlier ones.
    pub(crate) seed: u64,
}

#[derive(Default)]
pub(crate) struct Disk {
    pub(crate) file: Option<Bytes>,
    pub(crate) older: Vec<Bytes>,
    /// The peers that had routes. Only plans with outages have this file.
    pub(crate) known_peers: Vec<IpAddr>,
    pub(crate) full: bool,
    /// Saves end in the order they began.
    pub(crate) busy_until: Time,
}

const CLUSTER: cluster::ClusterId = cluster::ClusterId(1);

pub(crate) struct Machine {
    pub(crate) name: String,
    pub(crate) id: NodeId,
    pub(crate) mac: Mac,
    /// Its own, in its rack.
    pub(crate) address: Ipv4Addr,
    pub(crate) process: Option<Process>,
    pub(crate) disk: Disk,
    pub(crate) carrier: bool,
    /// How many of its threads work on routes.
    workers: usize,
    /// The longest that a thread waits for a processor.
    pub(crate) slowest_turn: Duration,
    /// How long a turn takes for each byte that it takes in or puts out.
    pub(crate) time_for_a_byte: Duration,
    /// What its clock showed when the run began.
    pub(crate) clock: Instant,
    /// Its clock runs fast by this many parts in ten thousand.
    drift: u32,
    /// By how much it has leapt ahead in all.
    pub(crate) leaps: Duration,
    /// Its processes are told the time of day, and so date their input.
    pub(crate) has_wall_clock: bool,
}

impl Machine {
    pub(crate) const USUAL_TURN: Duration = micros(400);

    pub(crate) fn new(number: usize, workers: usize, dice: &mut Dice) -> Self {
        let name = format!("n{number}");
        Self {
            id: NodeId::of(&name),
            name,
            mac: [2, 0, 0, 0, 0, number as u8 + 1],
            address: Ipv4Addr::new(198, 18, 10, 10 + number as u8),
            process: None,
            disk: Disk::default(),
            carrier: true,
            workers,
            slowest_turn: Self::USUAL_TURN,
            time_for_a_byte: Duration::ZERO,
            // Only differences between instants can be seen, so the real time changes nothing.
            clock: Instant::now() + millis(3_600_000 + dice.within(0..1_000_000) as u64),
            drift: dice.within(0..10) as u32,
            leaps: Duration::ZERO,
            has_wall_clock: false,
        }
    }

    pub(crate) fn instant(&self, now: Time) -> Instant {
        self.clock + now + now * self.drift / 10_000
    }

    /// Does what `stratus cluster create` does.
    pub(crate) fn create_cluster(&mut self, settings: Settings) {
        self.disk.file = Some(cluster::DiskFile::create(CLUSTER, settings).to_bytes());
    }

    pub(crate) fn start(&mut self, settings: Settings, now: Time, dice: &mut Dice) {
        let unix_time = crate::check::ages::FIRST_UNIX_TIME + now;
        let (now, seed) = (self.instant(now), dice.any());
        let member = cluster::Setup {
            name: self.name.clone(),
            mac: self.mac,
            seed,
            entropy: u128::from(seed).to_le_bytes(),
            cluster: CLUSTER,
            doubts_id: false,
            is_standalone: settings.nodes.len() == 1,
            settings,
            first_slots: node::first_slots,
            disk: self.disk.file.clone(),
            // No call is refused here.
            called_within: Default::default(),
        };
        let worker = node::Setup {
            name: self.name.clone(),
            mac: self.mac,
            mtu: 1500,
            seed: dice.any(),
        };
        let placement = Threads::new(self.workers);
        let worker = |thread| Worker::on_thread(thread, placement.clone(), worker.clone(), now);
        self.process = Some(Process {
            member: Member::new(member, now),
            liveness: Liveness::new(seed),
            address: self.address,
            workers: (0..self.workers).map(worker).collect(),
            placement,
            threads: (0..=self.workers).map(|_| Schedule::default()).collect(),
            handed_over: BTreeMap::new(),
            seed,
        });
        self.post(Input::Carrier(self.carrier));
        if self.has_wall_clock {
            let workers = self.process.iter_mut().flat_map(|it| &mut it.workers);
            workers.for_each(|it| it.set_wall_clock(unix_time, now));
        }
        if !self.disk.known_peers.is_empty() {
            let workers = self.process.iter_mut().flat_map(|it| &mut it.workers);
            workers.for_each(|it| it.remember_peers(self.disk.known_peers.clone()));
        }
    }

    /// Does what the program's peers thread does, with a disk that takes no time.
    pub(crate) fn save_known_peers(&mut self) {
        let Some(process) = &mut self.process else {
            return;
        };
        let running =
            (process.workers.iter_mut().zip(&process.threads[1..])).filter(|it| !it.1.stopped);
        for (worker, _) in running {
            if let Some(peers) = worker.poll_known_peers() {
                self.disk.known_peers = peers;
            }
            worker.note_saved_peers(self.disk.known_peers.clone());
        }
    }

    pub(crate) fn stats(&self, now: Time) -> Stats {
        let workers = self.process.iter().flat_map(|it| &it.workers);
        Stats::sum(workers.map(|it| it.stats(self.instant(now))))
    }

    /// The connection that it owns with a peer.
    pub(crate) fn session(&self, peer: std::net::IpAddr, now: Time) -> Option<SessionInfo> {
        let mut workers = self.process.iter().flat_map(|it| &it.workers);
        workers.find_map(|worker| worker.peer(peer, self.instant(now)).session)
    }

    /// The numbers of these threads.
    pub(crate) fn numbers(&self, threads: Thread) -> Range<usize> {
        match threads {
            Thread::Control => CONTROL..1,
            Thread::Worker => 1..1 + self.workers,
            Thread::OneWorker(any) => 1 + any % self.workers..2 + any % self.workers,
        }
    }

    pub(crate) fn schedule(&mut self, thread: usize) -> Option<&mut Schedule> {
        Some(&mut self.process.as_mut()?.threads[thread])
    }

    /// Whether its process exists and is not paused.
    pub(crate) fn is_running(&self) -> bool {
        let process = self.process.as_ref();
        process.is_some_and(|process| !process.threads[CONTROL].stopped)
    }

    pub(crate) fn is_well(&self) -> bool {
        let runs = |process: &Process| process.threads.iter().all(|thread| !thread.stopped);
        self.process.as_ref().is_some_and(runs)
            && self.carrier
            && self.slowest_turn == Self::USUAL_TURN
    }

    /// Returns the thread that this wakes, if any.
    pub(crate) fn post(&mut self, input: Input) -> Option<usize> {
        let thread = self.process.as_ref()?.reader_of(&input);
        let wakes = match &input {
            Input::Handover(.., handover) => handover.is_urgent(),
            Input::BfdOrder(_, order) => *order != BfdOrder::Renew,
            _ => true,
        };
        let inbox = &mut self.schedule(thread)?.inbox;
        if inbox.len() < QUEUED_FRAMES || !matches!(input, Input::Frame(_)) {
            inbox.push(input);
        }
        wakes.then_some(thread)
    }

    pub(crate) fn status(&self, now: Time) -> Option<Status> {
        Some(self.process.as_ref()?.member.status(self.instant(now)))
    }

    pub(crate) fn map(&self, now: Time) -> Option<Arc<Map>> {
        self.status(now)?.map
    }

    pub(crate) fn submit(&mut self, change: Change, now: Time) -> Option<Ticket> {
        let now = self.instant(now);
        Some(self.process.as_mut()?.member.submit(change, now))
    }

    /// Has the worker end a peer's session, and says whether it had one.
    pub(crate) fn clear(&mut self, peer: IpAddr, message: &str) -> bool {
        (self.process.as_mut()).is_some_and(|process| {
            process
                .workers
                .iter_mut()
                .any(|it| it.clear(peer, message).is_some_and(|it| !it.is_empty()))
        })
    }

    /// Gives a thread one turn, and returns how soon it wants the next.
    pub(crate) fn turn(
        &mut self,
        thread: usize,
        now: Time,
        dice: &mut Dice,
        effects: &mut Vec<Effect>,
    ) -> Duration {
        let (began, now) = (now, self.instant(now));
        let process = self.process.as_mut().expect("only a process has turns");
        let mut inbox = std::mem::take(&mut process.threads[thread].inbox);
        let (taken, old): (usize, _) = (inbox.iter().map(Input::bytes).sum(), effects.len());
        let shuffle = dice.any() | 1;
        inbox.sort_by_key(|input| input.source().wrapping_mul(shuffle));
        for input in inbox {
            process.take_in(thread, input, now);
        }
        let deadline = match thread {
            CONTROL => process.step_member(now, effects),
            _ => process.step_worker(thread - 1, now, effects),
        };
        let bytes = taken + effects[old..].iter().map(Effect::bytes).sum::<usize>();
        process.threads[thread].busy_until = began + self.time_for_a_byte * bytes as u32;
        deadline.saturating_duration_since(now)
    }
}

impl Process {
    fn reader_of(&self, input: &Input) -> usize {
        let worker = match input {
            Input::Request(_) | Input::Saved(..) | Input::BfdOrder(..) | Input::BfdPacket(..) => {
                None
            }
            Input::Link(_, lane, _) => self.placement.of_lane(*lane),
            Input::Event(_) => Some(Threads::LOG),
            Input::Carrier(_) | Input::Uplink(..) => Some(self.placement.of_steering()),
            Input::Frame(frame) => Some(self.queue_of(frame)),
            Input::Handover(_, to, _) => Some(*to),
        };
        worker.map_or(CONTROL, |worker| 1 + worker)
    }

    /// The kernel gives the segments that it knows to their sessions' thread. Its knowledge lags and
    /// errs, so here the frames of half the peers go there, whatever they are.
    fn queue_of(&self, frame: &Bytes) -> usize {
        let (placement, steering) = (&self.placement, self.placement.of_steering());
        if placement.of_group(0) == steering {
            return steering;
        }
        let Some(Contents::Tcp(packet)) = frame::parse(frame) else {
            return steering;
        };
        let slot = cluster::hashed_slot(packet.from.ip());
        match self.seed >> (slot.0 % 64) & 1 {
            0 => placement.of_group(placement.group_of(slot)),
            _ => steering,
        }
    }

    fn take_in(&mut self, thread: usize, input: Input, now: Instant) {
        let (member, worker) = (
            &mut self.member,
            &mut self.workers[thread.saturating_sub(1)],
        );
        match input {
            Input::Link(other, lane, news) => match (thread, news) {
                (CONTROL, News::Message(m)) => member.handle_message(other, lane, m, now),
                (CONTROL, News::Up) => member.handle_link(other, lane, true, now),
                (CONTROL, News::Down) => member.handle_link(other, lane, false, now),
                (_, News::Message(m)) => worker.handle_message(other, lane, m, now),
                (_, News::Up) => worker.handle_link_up(other, lane),
                (_, News::Down) => worker.handle_link_down(other, lane),
            },
            Input::Handover(.., handover) => worker.handle_handover(handover),
            Input::Request(request) => member.handle_request(request, now),
            Input::Saved(ticket, ok) => member.handle_saved(ticket, ok, now),
            Input::Event(event) => worker.handle_event(event),
            Input::Frame(frame) => worker.handle_packet(&frame, now),
            Input::Carrier(up) => worker.handle_peer_link(up),
            Input::BfdOrder(family, order) => {
                self.liveness
                    .handle_order(in_family(router::ADDRESS, family), order, now)
            }
            Input::BfdPacket(family, packet) => self.liveness.handle_datagram(
                in_family(router::ADDRESS, family),
                &packet.encode(),
                now,
            ),
            Input::Uplink(family, answer) => {
                let news = match &answer {
                    Answer::Accepted => UplinkNews::Connected(in_family(self.address, family)),
                    Answer::Bytes(bytes) => UplinkNews::Received(bytes),
                    Answer::Closed(reason) => UplinkNews::Closed(reason),
                };
                worker.handle_uplink(in_family(router::ADDRESS, family), news, now);
            }
        }
    }

    fn step_member(&mut self, now: Instant, effects: &mut Vec<Effect>) -> Instant {
        let deadline = self.member.step(now);
        effects.extend(std::iter::from_fn(|| self.member.poll_output()).map(Effect::Member));
        let bfd_deadline = self.liveness.step(now);
        while let Some((router, output)) = self.liveness.poll_output() {
            effects.push(Effect::Bfd(Family::of(router), output));
        }
        bfd_deadline.map_or(deadline, |at| at.min(deadline))
    }

    fn step_worker(&mut self, number: usize, now: Instant, effects: &mut Vec<Effect>) -> Instant {
        let worker = &mut self.workers[number];
        let deadline = worker.step(now);
        assert_eq!(
            worker.late_output_bytes(),
            0,
            "I12: a commit waits for UPDATEs to cross a link"
        );
        while let Some((to, handover)) = worker.poll_handover() {
            effects.push(Effect::Handover(number, to, handover));
        }
        while let Some(request) = worker.poll_request() {
            // A node outlives that bug, but a run must show it.
            let is_damaged = matches!(request, cluster::Request::Damaged { .. });
            assert!(!is_damaged, "a copy could not apply its journal");
            effects.push(Effect::Request(request));
        }
        while let Some((to, lane, bytes)) = worker.poll_message() {
            effects.push(Effect::Message(to, lane, bytes));
        }
        while let Some((router, order)) = worker.poll_uplink() {
            effects.push(Effect::Uplink(Family::of(router), order));
        }
        while let Some(frame) = worker.poll_forwarded(now) {
            effects.push(Effect::Forwarded(frame.to_vec().into()));
        }
        for frame in std::iter::from_fn(|| worker.poll_packet(now)).flat_map(|it| it.into_vecs()) {
            effects.push(Effect::Frame(frame.into()));
        }
        deadline
    }
}
