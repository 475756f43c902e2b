//! Lists of nodes that change, files, refusals, recovery, damage, and what a save destroys.
//!
//! Six machines, and no link is ever cut. Each step is one thing that an operator or a fault does to a
//! run of them. After it they talk, found, join and save until nothing more happens, by the real
//! [`Disk`], [`Admission`], [`refusals`] and [`formation`].
//! Time plays no part: everybody has waited long enough.

mod histories;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ids::{Incarnation, LogIndex, NodeId};
use rand::rngs::StdRng;
use rand::{SeedableRng, seq::IndexedRandom};
use stateright::{Checker, Model, Property};

use crate::change::{Change, Ticket};
use crate::links::neighbours::{Hello, Neighbours};
use crate::safety::admission::Admission;
use crate::safety::disk::{Disk, DiskFile, Record};
use crate::safety::formation::{self, Survey};
use crate::safety::refusals::{self, Challenge, Phase, Refusals, Standing};
use crate::safety::secrets::Secret;
use crate::safety::state::{Command, Findings, Newcomer, Outcome, State, Submission};
use crate::safety::strangers::{self, Backing, Own};
use crate::settings::{NodeSettings, Settings};
use crate::timing::clock::Moment;

const NAMES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
const ALL: Set = (1 << NAMES.len()) - 1;
/// Every story of so many steps is tried. Longer ones are drawn.
const MOST_STEPS: u8 = 3;
const SAFETY: &str = "these promises hold";
const NO_RIVAL: &str =
    "no cluster that lacks a confirmed change is founded while a holder of it runs";
const ONE_CLUSTER: &str = "one bad disk makes no second cluster";
const NOTHING_DESTROYED: &str = "no save destroys a confirmed change on a sound disk";
const DAMAGE_IS_KEPT: &str = "nor one that could still be read by hand";
const FORMS: &str = "one bad disk keeps no cluster down";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Broken {
    /// A node that refuses, or is refused, counts as absent.
    RefusalIsAbsence,
    /// A save replaces whatever is there.
    KeepsNothing,
    /// Nobody calls a node that has been removed.
    ForgetsFormerNodes,
    /// The highest stamp wins, whatever its history.
    RanksStrangers,
}

/// A bit for each machine.
type Set = u8;
/// A bit for each change. A configuration's text is this, and its history the set of its former nodes.
type Changes = u32;

fn each(set: Set) -> impl Iterator<Item = usize> + Clone {
    (0..NAMES.len()).filter(move |n| set >> n & 1 == 1)
}

fn set_of(is_in: impl Fn(usize) -> bool) -> Set {
    each(ALL).filter(|&n| is_in(n)).map(|n| 1 << n).sum()
}

/// All runs of neighbours.
fn runs() -> impl Iterator<Item = Set> {
    (1..=NAMES.len()).flat_map(|end| (0..end).map(move |start| (1 << end) - (1 << start)))
}

fn id(n: usize) -> NodeId {
    NodeId::of(NAMES[n])
}

fn process(n: usize) -> Newcomer {
    Newcomer {
        node: id(n),
        incarnation: Incarnation(1 + n as u64),
        mac: [0; 6],
    }
}

fn settings(list: Set, changes: Changes, former: Set) -> Settings {
    let node = |n: usize| NodeSettings {
        name: NAMES[n].into(),
        zone: None,
    };
    Settings {
        text: changes.to_string(),
        history: former.to_string(),
        nodes: each(list).map(node).collect(),
        doors: 0,
        timing: Default::default(),
        import_fingerprint: 0,
    }
}

fn list(record: &Record) -> Set {
    let names = record.settings.nodes.iter();
    names.map(|it| 1 << (it.name.as_bytes()[0] - b'a')).sum()
}

fn changes(settings: &Settings) -> Changes {
    settings.text.parse().unwrap()
}

fn former(record: &Record) -> Set {
    record.settings.history.parse().unwrap()
}

fn draw_secret(record: &mut Record, entropy: u8) {
    if record.secrets.is_due {
        record.stamp = record.stamp.edited();
        (record.secrets).add(record.stamp, Secret::draw([entropy; 32], record.stamp));
    }
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Machine {
    /// The nodes in its file. It is not installed while there are none.
    file: Set,
    disk: Option<Bytes>,
    /// The changes that could be read from its disk, if only by hand.
    holds: Changes,
    /// A copy of its first disk.
    image: Option<Bytes>,
    is_running: bool,
    /// The number of its generation, and the nodes that this was founded without.
    member_of: Option<(u8, Set)>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct World {
    machines: [Machine; NAMES.len()],
    /// The last confirmed list, and all confirmed changes.
    list: Set,
    confirmed: Changes,
    /// The list of a change that the power cut short. The next generation may have either.
    pending: Option<Set>,
    changes: u8,
    foundings: u8,
    steps: u8,
    /// How often a disk was wiped, restored or damaged, or missed an addition, or a file was put in too early.
    bad_disks: u8,
    /// A cluster was founded on an operator's word, or from disks that lacked a change.
    has_strayed: bool,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Stop(Set),
    Boot(Set),
    BootWiped(Set),
    BootRestored(Set),
    /// The power fails, and one disk comes back damaged.
    BootAllDamaging(usize),
    /// All other machines are started with a file of all six, before anybody has added them.
    BootUnadded,
    /// A change to this list. Added nodes are installed, and removed ones are stopped before they save it.
    Configure(Set),
    /// The same, but the power fails before it is confirmed.
    ConfigureAndFail(Set),
    Recover(usize),
}

/// What a running machine has in memory.
struct Process {
    disk: Disk,
    neighbours: Neighbours,
    refusals: Refusals,
    tells_lineage: bool,
}

impl Process {
    fn admitted(&self) -> Set {
        let mut admission = Admission::default();
        admission.follow(self.disk.known(), None, None);
        set_of(|n| admission.admitted.contains(id(n)))
    }

    fn hello(&self, n: usize, led: bool) -> Hello {
        Hello {
            mac: [0; 6],
            known: self.disk.known().stamp,
            age: None,
            saved: None,
            led,
            held: self.survey(n).is_held(),
            backing: (!led).then(|| Backing::of(&self.survey(n))),
            applied: LogIndex(0),
            asks: None,
            longest_hold_time: 0,
        }
    }

    fn survey(&self, n: usize) -> Survey<'_> {
        Survey {
            node: id(n),
            mac: [0; 6],
            incarnation: process(n).incarnation,
            generation: None,
            known: self.disk.known(),
            own: match self.tells_lineage {
                true => self.disk.own(),
                false => Own::default(),
            },
            is_recovering: false,
            neighbours: &self.neighbours,
            refusals: &self.refusals,
            has_listened: true,
            now: now(),
        }
    }
}

fn now() -> Moment {
    Moment::default() + Duration::from_secs(60)
}

impl World {
    fn those(&self, is_in: impl Fn(&Machine) -> bool) -> Set {
        set_of(|n| is_in(&self.machines[n]))
    }

    fn read(&self, n: usize) -> Disk {
        let it = &self.machines[n];
        Disk::new(settings(it.file, 0, 0), it.disk.as_deref())
    }

    fn fellows(&self, n: usize) -> Set {
        self.those(|it| it.member_of.is_some() && it.member_of == self.machines[n].member_of)
    }

    fn members(&self) -> Set {
        self.those(|it| it.member_of.is_some())
    }

    fn restart(&mut self, set: Set, runs: bool) {
        for n in each(set) {
            let it = &mut self.machines[n];
            (it.is_running, it.member_of) = (runs && it.file != 0, None);
        }
    }

    fn put_disk(&mut self, n: usize, disk: Option<Bytes>) {
        let file = disk.as_deref().and_then(|it| DiskFile::decode(it).ok());
        self.machines[n].holds = file.map_or(0, |it| changes(it.settings()));
        self.machines[n].disk = disk;
    }

    fn install(&mut self, set: Set, file: Set) {
        for n in each(set) {
            self.machines[n] = Machine {
                file,
                is_running: true,
                ..Machine::default()
            };
        }
    }
}

#[derive(Default)]
struct Lists {
    rule: Option<Broken>,
    /// The only promise that is checked, if not all are.
    sought: Option<&'static str>,
}

impl Lists {
    fn save(&self, world: &mut World, set: Set, record: &Record) {
        for n in each(set) {
            let mut disk = world.read(n);
            disk.keep(record.clone());
            let (_, file) = disk.poll_save(now()).unwrap();
            let is_kept = file.displaces() && self.rule != Some(Broken::KeepsNothing);
            let old = &world.machines[n];
            if old.holds & world.confirmed & !changes(&record.settings) != 0 && !is_kept {
                let is_sound = (old.disk.as_ref()).is_some_and(|it| DiskFile::decode(it).is_ok());
                world.broken = Some(if is_sound {
                    NOTHING_DESTROYED
                } else {
                    DAMAGE_IS_KEPT
                });
            }
            world.put_disk(n, Some(file.to_bytes()));
            world.machines[n].image.get_or_insert(file.to_bytes());
        }
    }

    /// What all running machines know once they have called each other.
    fn talk(&self, world: &World) -> [Process; NAMES.len()] {
        let (running, members) = (world.those(|it| it.is_running), world.members());
        let mut all: [_; NAMES.len()] = std::array::from_fn(|n| Process {
            disk: world.read(n),
            neighbours: Neighbours::default(),
            refusals: Refusals::default(),
            tells_lineage: self.rule != Some(Broken::RanksStrangers),
        });
        let fresh = running & !members;
        let pairs = each(fresh).flat_map(|a| each(running & !(1 << a)).map(move |b| (a, b)));
        // Records travel before anybody has been counted, and again after each word.
        let mut said_before = None;
        for round in 0..30 {
            let admitted = all.each_ref().map(Process::admitted);
            let links = |&(a, b): &(usize, usize)| admitted[a] >> b & admitted[b] >> a & 1 == 1;
            let calls = all.each_ref().map(|it| match self.rule {
                Some(Broken::RefusalIsAbsence) => 0,
                Some(Broken::ForgetsFormerNodes) => list(it.disk.known()),
                _ => list(it.disk.known()) | former(it.disk.known()),
            });
            let is_member = |n: usize| members >> n & 1 == 1;
            let hellos: [_; NAMES.len()] = std::array::from_fn(|n| {
                (running >> n & 1 == 1).then(|| all[n].hello(n, is_member(n)))
            });
            let passed_over = each(fresh).map(|n| refusals::passed_over(&all[n].survey(n)));
            let said = Some((hellos, Vec::from_iter(passed_over)));
            if std::mem::replace(&mut said_before, said) == said_before && round > 1 {
                return all;
            }
            let mut heard: [(Neighbours, Refusals); NAMES.len()] = Default::default();
            for (a, b) in pairs.clone() {
                if links(&(a, b)) {
                    let sender = (process(b).incarnation, is_member(b).then_some(0));
                    for at in [Moment::default(), now()] {
                        heard[a].0.hear(id(b), sender, hellos[b], at);
                    }
                } else if (calls[a] >> b | calls[b] >> a) & 1 == 1 {
                    let phase = if is_member(b) {
                        Phase::Serving
                    } else {
                        Phase::Fresh
                    };
                    let theirs = (&all[b].survey(b), all[b].disk.is_own());
                    let to = (id(a), admitted[b] >> a & 1 == 1);
                    let said = Standing::of(theirs, phase, to, Challenge::of(&all[a].survey(a)));
                    heard[a].1.hear(id(b), said, None, now());
                }
            }
            for (it, heard) in all.iter_mut().zip(heard) {
                (it.neighbours, it.refusals) = heard;
            }
            for n in each(fresh) {
                if strangers::must_give_way(&all[n].survey(n)) {
                    all[n].disk.set_aside();
                }
            }
            for (a, b) in pairs.clone().filter(links) {
                if all[a].disk.known().stamp < all[b].disk.known().stamp {
                    let newer = all[b].disk.known().clone();
                    if all[a].disk.believes(&newer)
                        && strangers::may_learn(&all[a].survey(a), &newer)
                    {
                        all[a].disk.learn(newer);
                    }
                }
            }
        }
        panic!("records go round for ever")
    }

    fn begin(&self, world: &mut World, mut state: State, gone: Set) {
        let lacks = |it: Changes| world.confirmed & !it != 0;
        if lacks(changes(&state.map.settings)) && gone == 0 {
            let is_holder = |n: usize| {
                let known = world.read(n).known().clone();
                world.machines[n].is_running && !lacks(changes(&known.settings))
            };
            if !world.has_strayed && set_of(is_holder) & world.list != 0 {
                world.broken = Some(NO_RIVAL);
            }
            world.has_strayed = true;
        }
        if world.members() != 0 && world.bad_disks <= 1 && !world.has_strayed {
            world.broken = Some(ONE_CLUSTER);
        }
        world.foundings += 1;
        Arc::make_mut(&mut state.map).generation = world.foundings.into();
        if !world.has_strayed {
            (world.list, world.pending) = (list(&state.record()), None);
            world.confirmed |= changes(&state.map.settings);
        }
        state.apply(LogIndex(2), Command::Establish);
        let founders = set_of(|n| state.is_current(id(n), process(n).incarnation));
        let mut record = state.record();
        draw_secret(&mut record, !world.foundings);
        self.save(world, founders, &record);
        each(founders).for_each(|n| world.machines[n].member_of = Some((world.foundings, gone)));
    }

    /// Lets one node join, or one generation begin. Returns whether any did.
    fn advance(&self, world: &mut World) -> bool {
        let fresh = world.those(|it| it.is_running) & !world.members();
        if fresh == 0 {
            return false;
        }
        let all = self.talk(world);
        let hears = |a: usize, b| all[a].neighbours.present(id(b), now()).is_some();
        for n in each(fresh) {
            if let Some(member) = each(world.members()).find(|&it| hears(n, it)) {
                self.save(world, 1 << n, all[member].disk.known());
                world.machines[n].member_of = world.machines[member].member_of;
                return true;
            }
        }
        let found = |n: usize| formation::found(&all[n].survey(n), Moment::default(), None);
        let state = each(fresh).find_map(found);
        state.map(|it| self.begin(world, it, 0)).is_some()
    }

    fn settle(&self, world: &mut World) {
        for n in each(world.members()) {
            let Some((_, gone)) = world.machines[n].member_of else {
                continue;
            };
            let (counted, fellows) = (list(world.read(n).known()) & !gone, world.fellows(n));
            if (fellows & counted).count_ones() * 2 <= counted.count_ones() {
                world.restart(fellows, true);
            }
        }
        while self.advance(world) {}
        // Of two nodes, one that knows nothing of the other cannot be done without.
        let lists = [world.list, world.pending.unwrap_or(world.list)];
        let may_be_bad = u8::from(lists.iter().all(|it| it.count_ones() > 2));
        let all_run = (lists[0] | lists[1]) & !world.those(|it| it.is_running) == 0;
        if all_run && world.bad_disks <= may_be_bad && world.members() == 0 && !world.has_strayed {
            world.broken = Some(FORMS);
        }
    }

    /// The record after a change through member `n`, unless the log refuses it.
    fn change(&self, world: &World, n: usize, new: Set) -> Option<Record> {
        let ((generation, gone), old) = (world.machines[n].member_of?, world.read(n));
        let (old, fellows) = (
            old.known(),
            Vec::from_iter(each(world.fellows(n)).map(process)),
        );
        let mut state = State::genesis(generation.into(), old, &fellows, 1, 0);
        state.stamp = old.stamp;
        state.abandon(&each(gone & !world.fellows(n)).map(id).collect());
        state.apply(LogIndex(2), Command::Up(state.incarnations().collect()));
        let all_changes = changes(&old.settings) | 1 << world.changes;
        let submission = Submission {
            node: id(n),
            incarnation: process(n).incarnation,
            ticket: Ticket(1),
            change: Change::Configure {
                settings: settings(new, all_changes, (former(old) | list(old)) & !new),
                replaces_version: old.version,
            },
            forced: true,
            drafted_bytes: 0,
        };
        let findings = Findings {
            present: each(ALL).map(id).collect(),
            is_saved: true,
        };
        let outcome = state.apply(LogIndex(3), Command::Submission(submission, findings));
        matches!(outcome, Outcome::Changed { result: Ok(()), .. }).then(|| state.record())
    }

    fn configure(&self, world: &mut World, n: usize, new: Set, fails: bool) -> Option<()> {
        let mut record = self.change(world, n, new)?;
        let (old, fellows) = (list(world.read(n).known()), world.fellows(n));
        world.changes += 1;
        if new & !old != 0 {
            world.bad_disks += (old & new & !fellows).count_ones() as u8;
        }
        if fails {
            self.save(world, fellows & new, &record);
            world.install(new & !old, new);
            world.restart(ALL, false);
            world.pending = Some(new);
            return Some(());
        }
        draw_secret(&mut record, world.changes);
        self.save(world, fellows & new, &record);
        (world.list, world.confirmed) = (new, world.confirmed | changes(&record.settings));
        world.restart(fellows & !new, false);
        world.install(new & !old, new);
        // They join before the majority is counted.
        for added in each(new & !old) {
            self.save(world, 1 << added, &record);
            world.machines[added].member_of = world.machines[n].member_of;
        }
        Some(())
    }

    fn recover(&self, world: &mut World, n: usize) -> Option<()> {
        let all = self.talk(world);
        let (survey, listed) = (all[n].survey(n), list(all[n].disk.known()));
        let gone = listed & !world.those(|it| it.is_running);
        let named = BTreeSet::from_iter(each(gone).map(id));
        formation::check_abandon(&survey, &named).ok()?;
        let state = formation::found(&survey, Moment::default(), Some(&named))?;
        world.has_strayed |= world.confirmed & !changes(&state.map.settings) != 0;
        self.begin(world, state, gone);
        // The runbook has their disks wiped, which is no fault.
        each(gone).for_each(|it| world.put_disk(it, None));
        world.bad_disks += gone.count_ones() as u8;
        match (listed & !gone).count_ones() {
            1 => Some(()),
            _ => self.configure(world, n, listed & !gone, false),
        }
    }
}

impl Model for Lists {
    type State = World;
    type Action = Action;

    /// A cluster of two, three or four, with a confirmed change.
    fn init_states(&self) -> Vec<World> {
        let begin = |list| {
            let mut world = World::default();
            world.install(list, list);
            self.settle(&mut world);
            self.configure(&mut world, 0, list, false).unwrap();
            world
        };
        [0b11, 0b111, 0b1111].map(begin).into()
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        if world.steps == MOST_STEPS {
            return;
        }
        let installed = world.those(|it| it.file != 0);
        for run in runs() {
            if run & !installed == 0 {
                let kinds = [
                    Action::Stop,
                    Action::Boot,
                    Action::BootWiped,
                    Action::BootRestored,
                ];
                actions.extend(kinds.map(|kind| kind(run)));
            }
            if world.members() != 0 && run.count_ones() > 1 {
                actions.push(Action::Configure(run));
                actions.extend((world.list & !run != 0).then_some(Action::ConfigureAndFail(run)));
            }
        }
        actions.extend(each(world.list).map(Action::BootAllDamaging));
        actions.extend((world.list != ALL).then_some(Action::BootUnadded));
        let waiting = world.those(|it| it.is_running) & !world.members();
        let is_stopped = |_: &usize| world.members() == 0 && world.list & !waiting != 0;
        actions.extend(each(waiting).filter(is_stopped).map(Action::Recover));
    }

    fn next_state(&self, last: &World, action: Action) -> Option<World> {
        let mut world = last.clone();
        world.steps += 1;
        match action {
            Action::Stop(set) => world.restart(set, false),
            Action::Boot(set) => world.restart(set, true),
            Action::BootWiped(set) | Action::BootRestored(set) => {
                for n in each(set) {
                    let image = last.machines[n].image.clone();
                    world.put_disk(n, image.filter(|_| action == Action::BootRestored(set)));
                }
                world.bad_disks += set.count_ones() as u8;
                world.restart(set, true);
            }
            Action::BootAllDamaging(n) => {
                let disk = &mut world.machines[n].disk;
                *disk = Some(disk.as_ref()?.slice(1..));
                world.bad_disks += 1;
                world.restart(last.list | last.those(|it| it.is_running), true);
            }
            Action::BootUnadded => {
                world.install(ALL & !last.list, ALL);
                world.bad_disks += (ALL & !last.list).count_ones() as u8;
            }
            Action::Configure(new) | Action::ConfigureAndFail(new) => {
                let fails = action == Action::ConfigureAndFail(new);
                self.configure(&mut world, each(last.members() & new).next()?, new, fails)?
            }
            Action::Recover(n) => self.recover(&mut world, n)?,
        }
        // More are no worse, and that keeps the number of states small.
        world.bad_disks = world.bad_disks.min(2);
        self.settle(&mut world);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let holds = |model: &Self, world: &World| {
            (world.broken).is_none_or(|it| model.sought.is_some_and(|sought| sought != it))
        };
        vec![Property::always(SAFETY, holds)]
    }
}

#[test]
fn no_short_story_breaks_a_promise() {
    let checker = Lists::default().checker().threads(4).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    if let Some(path) = checker.discovery(SAFETY) {
        panic!(
            "{:?}: {:?}",
            path.last_state().broken,
            path.clone().into_actions()
        );
    }
}

#[test]
fn nor_does_a_long_one() {
    let (model, mut rng) = (Lists::default(), StdRng::seed_from_u64(1));
    let (beginnings, mut recoveries) = (model.init_states(), 0);
    for _ in 0..5000 {
        let mut world = beginnings.choose(&mut rng).unwrap().clone();
        let (first, mut story) = (world.list, Vec::new());
        while story.len() < 10 {
            let mut actions = Vec::new();
            model.actions(&world, &mut actions);
            // Each kind is as likely as any other.
            let mut kinds = Vec::new();
            for kind in actions.iter().map(std::mem::discriminant) {
                kinds.extend((!kinds.contains(&kind)).then_some(kind));
            }
            let kind = *kinds.choose(&mut rng).unwrap();
            actions.retain(|it| std::mem::discriminant(it) == kind);
            let action = *actions.choose(&mut rng).unwrap();
            if let Some(next) = model.next_state(&world, action) {
                story.push(action);
                recoveries += usize::from(matches!(action, Action::Recover(_)));
                assert_eq!(next.broken, None, "from {first:b}: {story:?}");
                world = World { steps: 0, ..next };
            }
        }
    }
    assert!(recoveries > 100);
}

#[test]
fn each_rule_is_needed() {
    for (rule, promise) in [
        (Broken::RefusalIsAbsence, NO_RIVAL),
        (Broken::RefusalIsAbsence, FORMS),
        (Broken::KeepsNothing, NOTHING_DESTROYED),
        (Broken::KeepsNothing, DAMAGE_IS_KEPT),
        (Broken::ForgetsFormerNodes, NO_RIVAL),
    ] {
        let checker = Lists {
            rule: Some(rule),
            sought: Some(promise),
        }
        .checker();
        let path = checker.spawn_bfs().join().assert_any_discovery(SAFETY);
        println!("{rule:?}: {:?}", path.into_actions());
    }
}
