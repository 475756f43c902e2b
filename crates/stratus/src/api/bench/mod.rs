//! Whole nodes without sockets or threads: each has a real member, worker and API. They run on the
//! paused clock of a test's runtime, so that a minute takes a moment and every run is the same.

mod peer;

use std::collections::{BTreeMap, BTreeSet};

use ::cluster::{Lane, Member, NodeId, Output, Ticket};
use bytes::Bytes;
use node::Worker;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use super::*;
use crate::reactor::Reactor;
use crate::threads::{admin, control, worker};
pub(super) use peer::PEER;

const TICK: Duration = Duration::from_millis(10);
const LANES: [Lane; 5] = [
    Lane::Heartbeat,
    Lane::Log,
    Lane::Journal,
    Lane::Feed,
    Lane::Packets,
];

pub(super) fn file(nodes: usize) -> String {
    let node = |n| format!("[[node]]\nname = 'n{n}'\naddress = '10.0.0.{n}:7179'\n");
    "router = { asn = 65000, router_id = '192.0.2.1', addresses = ['192.0.2.1'] }\n\
     steering.interface = 'eth0'\n"
        .to_owned()
        + if nodes == 1 {
            "cluster.standalone = true\n"
        } else {
            ""
        }
        + &String::from_iter((0..nodes).map(node))
}

pub(super) fn id(n: usize) -> NodeId {
    NodeId::of(&format!("n{n}"))
}

fn mac(n: usize) -> [u8; 6] {
    [2, 0, 0, 0, 0, n as u8]
}

fn now() -> std::time::Instant {
    tokio::time::Instant::now().into_std()
}

struct Process {
    member: Member,
    worker: Worker,
    api: Api,
    control_letters: Reactor<control::Letter>,
    worker_letters: Reactor<worker::Letter>,
    admin_letters: Reactor<admin::Letter>,
    outcomes: BTreeMap<Ticket, oneshot::Sender<Result<(), Refusal>>>,
    tasks: JoinSet<()>,
}

#[derive(Default)]
pub(super) struct Machine {
    process: Option<Process>,
    pub(super) disk: Option<Bytes>,
    pub(super) is_disk_full: bool,
    /// No question of its API gets through.
    pub(super) is_mute: bool,
    /// No question gets through to its API.
    pub(super) is_deaf: bool,
    /// While there is a list, the log waits in it for the worker.
    pub(super) backlog: Option<Vec<::cluster::Event>>,
}

pub(super) const CLUSTER: ::cluster::ClusterId = ::cluster::ClusterId(1);

pub(super) struct Bench {
    pub(super) machines: Vec<Machine>,
    /// What nodes have been asked by others, and which were, but for what goes on in the background.
    pub(super) questions: Vec<(usize, questions::Question)>,
    cuts: BTreeSet<(usize, usize)>,
    starts: u64,
    files: tempfile::TempDir,
    peer: Option<peer::Peer>,
}

impl Bench {
    /// Machines for so many nodes, none of them running.
    pub(super) fn new(nodes: usize) -> Bench {
        Bench {
            machines: (0..nodes).map(|_| Machine::default()).collect(),
            questions: Vec::new(),
            cuts: BTreeSet::new(),
            starts: 0,
            files: tempfile::tempdir().unwrap(),
            peer: None,
        }
    }

    pub(super) async fn running(nodes: usize) -> Bench {
        let mut bench = Bench::new(nodes);
        (0..nodes).for_each(|n| bench.start(n));
        bench.settle().await;
        bench
    }

    pub(super) fn start(&mut self, n: usize) {
        self.start_from(n, &file(self.machines.len()));
    }

    pub(super) fn file_of(&self, n: usize) -> std::path::PathBuf {
        self.files.path().join(format!("n{n}.toml"))
    }

    /// The first node that starts creates the cluster.
    pub(super) fn start_from(&mut self, n: usize, file: &str) {
        self.starts += 1;
        let config = config::Config::parse(file).unwrap();
        let cluster = config.cluster_id.unwrap_or(CLUSTER);
        if self.starts == 1 {
            let first = ::cluster::DiskFile::create(cluster, node::settings(&config));
            self.machines[n].disk = Some(first.to_bytes());
        }
        std::fs::write(self.file_of(n), file).unwrap();
        let (name, mac, seed) = (format!("n{n}"), mac(n), self.starts);
        let control_letters = Reactor::new("control").unwrap();
        let worker_letters = Reactor::new("worker").unwrap();
        let admin_letters = Reactor::new("admin").unwrap();
        let api = Api::new(
            Handle {
                name: name.as_str().into(),
                control: control_letters.mailbox(),
                threads: node::Threads::new(1),
                workers: vec![worker_letters.mailbox()],
                admin: admin_letters.mailbox(),
                stop: Arc::default(),
                stopping: Arc::default(),
                kept: Arc::default(),
                listening: Arc::default(),
                dialer: Arc::default(),
                upgrade: tokio::sync::mpsc::channel(1).0,
            },
            &self.file_of(n),
            &self.file_of(n).with_extension("data"),
        );
        let member = ::cluster::Setup {
            name: name.clone(),
            mac,
            seed,
            entropy: u128::from(seed).to_le_bytes(),
            cluster,
            doubts_id: false,
            is_standalone: config.is_standalone,
            settings: node::settings(&config),
            first_slots: node::first_slots,
            disk: self.machines[n].disk.clone(),
            called_within: Default::default(),
        };
        let worker = node::Setup {
            name,
            mac,
            mtu: 1500,
            seed,
        };
        let mut tasks = JoinSet::new();
        tasks.spawn(configuration::roll_back_when_due(api.clone()));
        tasks.spawn(events::watch(api.clone()));
        tasks.spawn(events::spread(api.clone()));
        tasks.spawn(history::copy::fill_in(api.clone()));
        tasks.spawn(peers::lags::learn_on_return(api.clone()));
        self.machines[n].process = Some(Process {
            member: control::new_member(member, now()),
            worker: Worker::new(worker, now()),
            api,
            control_letters,
            worker_letters,
            admin_letters,
            outcomes: BTreeMap::new(),
            tasks,
        });
        (0..self.machines.len()).for_each(|other| self.connect(n, other));
    }

    /// Ends what its API does by itself, as if that thread hung.
    pub(super) fn stop_tasks(&mut self, n: usize) {
        self.machines[n].process.as_mut().unwrap().tasks.abort_all();
    }

    pub(super) fn end_backlog(&mut self, n: usize) {
        let Machine {
            process, backlog, ..
        } = &mut self.machines[n];
        let worker = &mut process.as_mut().unwrap().worker;
        (backlog.take().into_iter().flatten()).for_each(|it| worker.handle_event(it));
    }

    pub(super) fn kill(&mut self, n: usize) {
        self.machines[n].process = None;
    }

    pub(super) fn cut(&mut self, a: usize, b: usize) {
        self.cuts.extend([(a, b), (b, a)]);
    }

    pub(super) fn isolate(&mut self, n: usize) {
        (0..self.machines.len()).for_each(|other| self.cut(n, other));
    }

    pub(super) fn heal(&mut self) {
        let cuts = std::mem::take(&mut self.cuts).into_iter();
        (cuts.filter(|(a, b)| a < b)).for_each(|(a, b)| self.connect(a, b));
    }

    fn connect(&mut self, a: usize, b: usize) {
        if a == b || self.reach(a, id(b)).is_none() || self.reach(b, id(a)).is_none() {
            return;
        }
        for (here, there) in [(a, b), (b, a)] {
            let process = self.machines[here].process.as_mut().unwrap();
            for lane in LANES {
                match lane {
                    Lane::Heartbeat | Lane::Log => {
                        process.member.handle_link(id(there), lane, true, now())
                    }
                    _ => process.worker.handle_link_up(id(there), lane),
                }
            }
        }
    }

    fn reach(&mut self, from: usize, to: NodeId) -> Option<(usize, &mut Process)> {
        let to = (0..self.machines.len()).find(|&n| id(n) == to)?;
        let process = self.machines[to].process.as_mut()?;
        (!self.cuts.contains(&(from, to))).then_some((to, process))
    }

    pub(super) fn alive(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.machines.len()).filter(|&n| self.machines[n].process.is_some())
    }

    pub(super) fn api(&self, n: usize) -> axum::extract::State<Api> {
        axum::extract::State(self.machines[n].process.as_ref().unwrap().api.clone())
    }

    pub(super) fn status(&self, n: usize) -> Status {
        let process = self.machines[n].process.as_ref().unwrap();
        process.member.status(now())
    }

    pub(super) async fn run(&mut self, seconds: u64) {
        let time = tokio::time::sleep(Duration::from_secs(seconds));
        self.serve(time).await
    }

    /// Waits until every running node that is configured is ready, and returns one of them.
    pub(super) async fn settle(&mut self) -> usize {
        for _ in 0..90 {
            self.run(1).await;
            let is_ready = |&n: &usize| self.status(n).ready && self.status(n).settled;
            if let Some(first) = self.alive().find(is_ready) {
                let members = Vec::from_iter(self.status(first).settings.node_ids());
                if (self.alive()).all(|n| is_ready(&n) == members.contains(&id(n))) {
                    return first;
                }
            }
        }
        panic!("the cluster does not settle");
    }

    pub(super) async fn serve<T>(&mut self, command: impl Future<Output = T>) -> T {
        self.serve_with(command, |_| {}).await
    }

    /// The same, with something done after each tick.
    pub(super) async fn serve_with<T>(
        &mut self,
        command: impl Future<Output = T>,
        mut meddle: impl FnMut(&mut Bench),
    ) -> T {
        let serve = async {
            loop {
                (0..self.machines.len()).for_each(|n| self.turn(n));
                meddle(self);
                tokio::time::sleep(TICK).await;
            }
        };
        tokio::select! {
            biased;
            answer = command => answer,
            never = serve => never,
        }
    }

    fn turn(&mut self, n: usize) {
        if let Some(mut process) = self.machines[n].process.take() {
            self.run_member(n, &mut process);
            self.run_worker(n, &mut process);
            self.carry_questions(n, &mut process);
            self.machines[n].process = Some(process);
        }
    }

    fn run_member(&mut self, n: usize, process: &mut Process) {
        let member = &mut process.member;
        for letter in letters(&mut process.control_letters) {
            match letter {
                control::Letter::Call(call) => call(member, now()),
                control::Letter::Submit(submit, reply) => {
                    process.outcomes.insert(submit(member, now()), reply);
                }
                _ => {}
            }
        }
        member.step(now());
        while let Some(output) = member.poll_output() {
            match output {
                Output::Send { to, lane, bytes } => {
                    if let Some((_, other)) = self.reach(n, to) {
                        other.member.handle_message(id(n), lane, bytes, now());
                    }
                }
                Output::Save { ticket, file } => {
                    let machine = &mut self.machines[n];
                    if !machine.is_disk_full {
                        machine.disk = Some(file.to_bytes());
                    }
                    member.handle_saved(ticket, !machine.is_disk_full, now())
                }
                Output::Done { ticket, result } => {
                    _ = (process.outcomes.remove(&ticket)).map(|reply| reply.send(result))
                }
                Output::Event(event) => match &mut self.machines[n].backlog {
                    Some(backlog) => backlog.push(event),
                    None => process.worker.handle_event(event),
                },
            }
        }
    }

    fn run_worker(&mut self, n: usize, process: &mut Process) {
        let worker = &mut process.worker;
        for letter in letters(&mut process.worker_letters) {
            if let worker::Letter::Call(call) = letter {
                call(worker, now());
            }
        }
        worker.step(now());
        while let Some(request) = worker.poll_request() {
            process.member.handle_request(request, now());
        }
        while let Some((to, lane, bytes)) = worker.poll_message() {
            if let Some((_, other)) = self.reach(n, to) {
                other.worker.handle_message(id(n), lane, bytes, now());
            }
        }
        while let Some(outgoing) = worker.poll_packet(now()) {
            let [frame] = outgoing.into_vecs().try_into().expect("no peer signs");
            // Nodes whose probes do not reach each other would take the segment for cut.
            let to = (0..self.machines.len()).find(|&to| frame[peer::DESTINATION] == mac(to));
            if let Some(other) = to.and_then(|to| self.machines[to].process.as_mut()) {
                other.worker.handle_packet(&frame, now());
            } else if let Some(peer) = &mut self.peer {
                peer.receive(&frame);
                while let Some(answer) = peer.poll_frame() {
                    worker.handle_packet(&answer.to_vec(), now());
                }
            }
        }
    }

    fn carry_questions(&mut self, n: usize, process: &mut Process) {
        for letter in letters(&mut process.admin_letters) {
            if let admin::Letter::Ask(to, question, reply) = letter
                && !self.machines[n].is_mute
                && !(self.machines.iter().zip(0..)).any(|(it, n)| it.is_deaf && id(n) == to)
                && let Some((to, other)) = self.reach(n, to)
            {
                let (api, asked) = (other.api.clone(), postcard::from_bytes(&question).unwrap());
                let answer =
                    async move { _ = reply.send(questions::answer(&api, &question).await) };
                other.tasks.spawn(answer);
                use questions::Question::{DecisionAges, Events, RouteHistory};
                if !matches!(asked, Events { .. } | DecisionAges(_) | RouteHistory(_)) {
                    self.questions.push((to, asked));
                }
            }
        }
    }
}

fn letters<T>(reactor: &mut Reactor<T>) -> Vec<T> {
    let mut letters = Vec::new();
    (reactor.wait(std::time::Instant::now(), &mut letters)).unwrap();
    letters
}
