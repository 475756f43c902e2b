//! Machines, disks, an operator and faults, and what must hold among them.
//!
//! Partitions and machines that are off need no state: any of the waiting nodes may try to bootstrap while they
//! hear nobody else, and any save may never happen. A generation lives while its processes could hold a lease,
//! and a process that restarts is in none. There is no time.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use ids::{ClusterId, Incarnation, LogIndex, NodeId};

use crate::bootstrapping::{Answer, OnDisk};
use crate::change::{Change, Ticket};
use crate::membership::bootstrap;
use crate::raft::state::{Command, Findings, Newcomer, Outcome, State, Submission};
use crate::settings::{NodeSettings, Settings};
use crate::storage::record::{DiskFile, Record};

pub(super) const SPLIT_BRAIN: &str = "a second cluster forms";
pub(super) const LOST: &str = "a confirmed change is lost";
pub(super) const DOWN: &str = "the cluster stays down with one bad disk at most";

const NAMES: [&str; 7] = ["a", "b", "c", "d", "e", "f", "g"];
static IDS: LazyLock<[NodeId; 7]> = LazyLock::new(|| NAMES.map(NodeId::of));

/// Machines, one bit each.
type Set = u8;

fn each(set: Set) -> impl Iterator<Item = usize> + Clone {
    (0..NAMES.len()).filter(move |it| set >> it & 1 == 1)
}

fn subsets(of: Set) -> impl Iterator<Item = Set> {
    (1..=of).filter(move |it| it & !of == 0)
}

fn machine_of(node: NodeId) -> usize {
    IDS.iter().position(|&it| it == node).unwrap()
}

fn set_of(nodes: impl Iterator<Item = NodeId>) -> Set {
    nodes.fold(0, |set, it| set | 1 << machine_of(it))
}

fn among(set: Set) -> impl Fn(NodeId) -> bool {
    move |node| set >> machine_of(node) & 1 == 1
}

/// Each change of the configuration sets one bit of its fingerprint.
fn settings(nodes: Set, changes: u64) -> Settings {
    let node = |it: usize| NodeSettings {
        name: NAMES[it].into(),
        zone: None,
    };
    Settings {
        text: String::new(),
        history: String::new(),
        nodes: each(nodes).map(node).collect(),
        vips: 0,
        timing: Default::default(),
        import_fingerprint: changes,
    }
}

fn changes(record: &Record) -> u64 {
    record.settings.import_fingerprint
}

/// How often each thing may still happen.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(super) struct Left {
    pub(super) bootstraps: u8,
    pub(super) changes: u8,
    pub(super) relists: u8,
    pub(super) damages: u8,
    pub(super) recoveries: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Step {
    Bootstrap(Set),
    Join(usize),
    Save(usize),
    /// The leader commits whatever the record calls for.
    Advance,
    /// A forced one, such as a rollback, takes effect even if the disks are not ready.
    Change {
        forced: bool,
    },
    Relist(Set),
    DeleteStandalone(usize),
    Restart(usize),
    PowerLoss,
    /// A corrupt disk, and that of another cluster, read the same.
    Wipe(usize),
    OldDisk(usize, usize),
    /// From that machine's disk, for these nodes.
    Recover(usize, Set),
    /// A machine that a recovery left out is given the new id.
    GiveFile(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Generation {
    members: Set,
    /// Those that have said that they saved its newest stamp, whatever has become of their disks.
    saved: Set,
    /// The changes that the log has accepted, which are confirmed once that stamp is saved.
    accepted: u64,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub(super) struct World {
    all: Set,
    /// Otherwise an old disk is the only bad one, as the guarantee assumes.
    pub(super) has_two_bad_disks: bool,
    /// Every record that ever was. The last is that of the generation, if there is one.
    records: Vec<Arc<Record>>,
    disks: [Option<usize>; NAMES.len()],
    standalone: Set,
    /// Their files have an earlier id, so they link with none of the others.
    gone: Set,
    live: Option<Generation>,
    left: Left,
    // Only the checker knows the rest.
    confirmed: u64,
    /// The last record that the voters had saved in an established generation.
    last_saved: Option<usize>,
    changes_made: u8,
    bad: Set,
    old: Set,
}

impl World {
    /// Just after `cluster create` on the first machine.
    pub(super) fn new(machines: usize, voters: usize, left: Left) -> World {
        let first = DiskFile::create(ClusterId(0), settings((1 << voters) - 1, 0));
        World {
            all: (1 << machines) - 1,
            has_two_bad_disks: false,
            records: vec![Arc::new(first.record)],
            disks: std::array::from_fn(|it| (it == 0).then_some(0)),
            standalone: (voters == 1).into(),
            gone: 0,
            live: None,
            left,
            confirmed: 0,
            last_saved: None,
            changes_made: 0,
            bad: 0,
            old: 0,
        }
    }

    fn newest(&self) -> &Record {
        self.records.last().unwrap()
    }

    fn is_ours(&self, record: &Record) -> bool {
        record.identity.cluster == self.newest().identity.cluster
    }

    fn on_disk(&self, machine: usize) -> Option<&Record> {
        Some(&*self.records[self.disks[machine]?]).filter(|it| self.is_ours(it))
    }

    /// The first record of the generation that these nodes may begin, if they hear only each other.
    fn bootstrap(&self, heard: Set) -> Option<Record> {
        let heard = heard & !self.gone;
        let records = each(heard).filter_map(|it| self.on_disk(it));
        let newest = records.clone().max_by_key(|it| it.stamp)?;
        let answer = |node| {
            among(heard)(node).then(|| Answer {
                doubts_id: false,
                on_disk: OnDisk::of(self.on_disk(machine_of(node)).map(|it| it.stamp)),
                is_standalone: among(self.standalone)(node),
            })
        };
        bootstrap::check(newest.stamp, &newest.voters, answer).ok()?;
        Some(Record {
            stamp: newest
                .stamp
                .inherited(records.map(|it| it.stamp.bootstrapped).max()?),
            ..newest.clone()
        })
    }

    /// The replicated state of the generation, with its members in service.
    fn state(&self, live: Generation) -> State {
        let process = |it: usize| Newcomer {
            node: IDS[it],
            incarnation: Incarnation(1 + it as u64),
            mac: [0; 6],
        };
        let (record, members) = (
            self.newest(),
            Vec::from_iter(each(live.members).map(process)),
        );
        let mut state = State::genesis(0, (record, record.stamp), &members, 0, 0);
        state.apply(LogIndex(2), Command::Up(state.incarnations().collect()));
        state
    }

    /// All that may be tried, some of which the cluster will refuse.
    pub(super) fn steps(&self, out: &mut Vec<Step>) {
        let waiting = self.all & !self.live.map_or(0, |it| it.members);
        out.extend(each(self.standalone).map(Step::DeleteStandalone));
        out.extend(each(self.gone).map(Step::GiveFile));
        if let Some(live) = self.live {
            let (last, listed) = (self.records.len() - 1, set_of(self.newest().node_ids()));
            out.extend([Step::PowerLoss, Step::Advance]);
            out.extend(each(live.members).map(Step::Restart));
            out.extend(
                each(live.members)
                    .filter(|&it| self.disks[it] != Some(last))
                    .map(Step::Save),
            );
            out.extend(each(waiting & listed & !self.gone).map(Step::Join));
            if self.left.changes > 0 {
                out.extend([false, true].map(|forced| Step::Change { forced }));
            }
            if self.left.relists > 0 {
                let configured = set_of(self.newest().settings.node_ids());
                out.extend(
                    subsets(self.all)
                        .filter(|&it| it != configured)
                        .map(Step::Relist),
                );
            }
        } else {
            if self.left.bootstraps > 0 {
                out.extend(
                    subsets(waiting)
                        .filter(|&it| self.bootstrap(it).is_some())
                        .map(Step::Bootstrap),
                );
            }
            if self.left.recoveries > 0 {
                out.extend(
                    subsets(waiting)
                        .flat_map(|set| each(set).map(move |it| Step::Recover(it, set))),
                );
            }
        }
        for machine in each(self.all).filter(|_| self.left.damages > 0) {
            let others = |set: Set| set & !(1 << machine) != 0 && !self.has_two_bad_disks;
            out.extend((!others(self.old)).then_some(Step::Wipe(machine)));
            // A cluster of one has no second disk. Any earlier record covers more than the machine's own.
            if !others(self.bad) && self.standalone >> machine & 1 == 0 {
                let earlier = 0..self.disks[machine].unwrap_or(0);
                out.extend(earlier.map(|it| Step::OldDisk(machine, it)));
            }
        }
    }

    /// None if the cluster refuses the step, or has nothing to do.
    pub(super) fn after(&self, step: Step) -> Option<World> {
        let mut next = self.clone();
        match step {
            Step::Bootstrap(set) => {
                let record = self.bootstrap(set)?;
                let members = set & !self.gone & set_of(record.voters.all().map(|it| it.0));
                next.left.bootstraps -= 1;
                next.live = Some(Generation {
                    members,
                    saved: 0,
                    accepted: 0,
                });
                next.records.push(Arc::new(record));
            }
            Step::Join(machine) => next.live.as_mut()?.members |= 1 << machine,
            Step::Save(machine) => next.save(machine)?,
            Step::Advance => {
                let (live, mut state) = (self.live?, self.state(self.live?));
                let command = state.next_record(among(live.saved), among(self.standalone))?;
                state.apply(LogIndex(3), command);
                next.commit(&state);
            }
            Step::Change { forced } => {
                next.left.changes -= 1;
                next.configure(set_of(self.newest().settings.node_ids()), forced)?;
            }
            Step::Relist(nodes) => {
                next.left.relists -= 1;
                next.configure(nodes, true)?;
            }
            Step::DeleteStandalone(machine) => next.standalone &= !(1 << machine),
            Step::Restart(machine) => next.restart(machine),
            Step::PowerLoss => next.live = None,
            Step::Wipe(machine) => next.damage(machine, None),
            Step::OldDisk(machine, record) => next.damage(machine, Some(record)),
            Step::Recover(machine, set) => next.recover(machine, set)?,
            Step::GiveFile(machine) => next.gone &= !(1 << machine),
        }
        Some(next)
    }

    fn save(&mut self, machine: usize) -> Option<()> {
        let (last, live) = (self.records.len() - 1, self.live.as_mut()?);
        let record = &self.records[last];
        (self.disks[machine], live.saved) = (Some(last), live.saved | 1 << machine);
        (self.bad, self.old) = (self.bad & !(1 << machine), self.old & !(1 << machine));
        if record.voters.have_saved(record.stamp, among(live.saved)) {
            self.confirmed |= live.accepted;
            self.last_saved = record
                .stamp
                .is_established()
                .then_some(last)
                .or(self.last_saved);
        }
        Some(())
    }

    fn configure(&mut self, nodes: Set, forced: bool) -> Option<()> {
        let (live, mut state) = (self.live?, self.state(self.live?));
        let changed = changes(self.newest()) | 1 << self.changes_made;
        let (settings, (node, incarnation)) =
            (settings(nodes, changed), state.incarnations().next()?);
        let findings = Findings {
            present: each(live.members).map(|it| IDS[it]).collect(),
            is_saved: state.voters.are_ready_for(&settings, among(live.saved)),
        };
        let submission = Submission {
            node,
            incarnation,
            ticket: Ticket(1),
            change: Change::Configure {
                settings,
                slots: Default::default(),
                replaces_version: state.map.settings_version,
            },
            forced,
            drafted_bytes: 0,
        };
        let outcome = state.apply(LogIndex(3), Command::Submission(submission, findings));
        if matches!(outcome, Outcome::Changed { result: Ok(()), .. }) {
            self.live.as_mut()?.accepted = changed;
        }
        self.changes_made += 1;
        (state.map.settings.import_fingerprint == changed).then(|| self.commit(&state))
    }

    fn commit(&mut self, state: &State) {
        if state.stamp != self.newest().stamp {
            self.live.iter_mut().for_each(|it| it.saved = 0);
        }
        self.records.push(Arc::new(state.record()));
        self.end_if_too_few();
    }

    fn restart(&mut self, machine: usize) {
        (self.live.iter_mut()).for_each(|it| it.members &= !(1 << machine));
        self.end_if_too_few();
    }

    fn end_if_too_few(&mut self) {
        let voters = &self.records.last().unwrap().voters;
        (self.live).take_if(|it| voters.beyond_half(among(it.members)) < 0);
    }

    /// A disk is bad until it saves again, so that of a removed machine may be for ever.
    fn damage(&mut self, machine: usize, disk: Option<usize>) {
        self.restart(machine);
        self.left.damages -= 1;
        let was_ours = self.on_disk(machine).is_some();
        self.disks[machine] = disk;
        let is_ours = self.on_disk(machine).is_some();
        self.bad |= Set::from(was_ours || is_ours) << machine;
        self.old = self.old & !(1 << machine) | Set::from(is_ours) << machine;
    }

    /// It is assumed that the machines which are left out stay off, and what only they have is given up.
    fn recover(&mut self, machine: usize, set: Set) -> Option<()> {
        let source = DiskFile::of(self.on_disk(machine)?.clone());
        let (cluster, kept) = (
            ClusterId(self.records.len() as u64),
            changes(&source.record),
        );
        let first = source
            .successor(cluster, settings(set, kept), source.version())
            .record;
        // A first generation needs every node, so one that refuses is as good as a refusal of the command.
        if each(set).any(|it| self.disks[it].is_some_and(|it| first.would_lose(&self.records[it])))
        {
            return None;
        }
        let theirs = each(set).filter_map(|it| self.on_disk(it));
        self.confirmed &= theirs.fold(0, |all, it| all | changes(it));
        self.disks[machine] = Some(self.records.len());
        self.records.push(Arc::new(first));
        self.standalone = if set.count_ones() == 1 { set } else { 0 };
        (self.gone, self.bad, self.old, self.last_saved) = (self.all & !set, 0, 0, None);
        self.left.recoveries -= 1;
        Some(())
    }

    /// Looks one bootstrap ahead: by the nodes that wait now, and by any nodes after a restart.
    pub(super) fn broken_promises(&self) -> BTreeSet<&'static str> {
        let mut broken = BTreeSet::new();
        for (set, record) in subsets(self.all).filter_map(|it| Some((it, self.bootstrap(it)?))) {
            let bootstrap_nodes = set & set_of(record.voters.all().map(|it| it.0));
            let serves = |it: Generation| {
                self.newest()
                    .voters
                    .beyond_half(among(it.members & !bootstrap_nodes))
                    >= 0
            };
            broken.extend(self.live.is_some_and(serves).then_some(SPLIT_BRAIN));
            broken.extend((self.confirmed & !changes(&record) != 0).then_some(LOST));
        }
        if let Some(last) = self.last_saved.map(|it| &self.records[it]) {
            let since = self
                .records
                .iter()
                .filter(|it| self.is_ours(it) && !last.stamp.outranks(it.stamp));
            let needed = set_of(since.flat_map(|it| it.voters.all().map(|it| it.0)));
            let is_promised = match last.voters.lists().any(|it| it.len() == 1) {
                true => self.bad & needed == 0 && self.standalone & needed != 0,
                false => (self.bad & needed).count_ones() <= 1,
            };
            let fails = |set| self.bootstrap(set).is_none();
            broken.extend((is_promised && (fails(needed) || fails(self.all))).then_some(DOWN));
        }
        broken
    }
}
