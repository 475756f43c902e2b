//! Takeover and placement: what a peer was told is never lost and never contradicted.
//!
//! One slot, three nodes. An owner writes records, copies its journal to the others, and
//! acknowledges to the peer. Each node acts on its own, possibly old, map. An owner whose slot has
//! been reborn is left out of account: silencing that one is the job of the lease.
//!
//! Two things keep the search small. A node reads newer maps only when it is about to act, and a
//! process that dies is one that does nothing more, until its successor is admitted.

use std::sync::Arc;

use ids::{LogIndex, NodeId, SlotId};
use stateright::{Checker, Model, Property};

use super::{NODES, genesis, id, process};
use crate::faults::{Fault, Role};
use crate::map::{Content, Holder, Map, Slot};
use crate::raft::state::{CaughtUp, Command, Declaration, Demotion, Move, State, Step, Synced};

const MOST_CHANGES: usize = 4;
const MOST_RECORDS: u8 = 2;
const SAFETY: &str = "nothing acknowledged is lost or contradicted";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Broken {
    /// The owner acknowledges once any one standby has the record.
    WaitsForOneCopy,
    /// A copy takes records from the owner of an earlier epoch.
    NoFence,
    /// The owner does not wait for a joiner between reporting it and seeing it promoted.
    ForgetsJoiner,
    /// An old report that a joiner has caught up promotes a later joiner on the same node.
    StaleSynced,
    /// The owner stops waiting for a suspended node that the map still has as a standby.
    TrustsSuspension,
    /// A restarted process passes for its predecessor.
    NoIncarnations,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Node {
    restarts: u8,
    /// Which of the maps it has got to.
    view: usize,
    journal: Vec<u8>,
    /// As the owner: the holders that have its whole journal, and the joiner it has reported.
    level: Vec<Holder>,
    vouched: Option<Holder>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct World {
    state: Arc<State>,
    maps: Vec<Arc<Map>>,
    nodes: [Node; 3],
    /// On its way to the log.
    synced: Option<Synced>,
    records: u8,
    /// What the peer has been told since the slot was born.
    acknowledged: Vec<u8>,
    /// How much of that had been told before the present owner's first word.
    inherited: usize,
    forked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Lead(Entry),
    Restart(usize),
    Own {
        number: usize,
        view: usize,
        deed: Deed,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Entry {
    Down(usize),
    /// All whole copies at once.
    CopiesDown,
    Suspend(usize),
    Up(usize),
    GiveUp(usize),
    Plan(Step, usize),
    Synced,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Deed {
    Write,
    CopyTo(usize),
    Vouch,
    Acknowledge,
}

fn holder(slot: &Slot, number: usize) -> Option<Holder> {
    slot.standbys
        .iter()
        .chain(&slot.joiners)
        .copied()
        .find(|holder| holder.node == id(number))
}

fn death(state: &State, node: NodeId) -> Option<Demotion> {
    Some(Demotion {
        node,
        tenure: state.map.tenure(node)?,
        fault: Fault::Silent,
        failures: 0,
    })
}

impl World {
    fn slot(&self) -> &Slot {
        &self.state.map.slots[0]
    }

    fn plan(&self, step: Step, number: usize) -> Command {
        Command::Move(vec![Move::Slot {
            slot: SlotId(0),
            epoch: self.slot().epoch,
            step,
            node: id(number),
        }])
    }

    /// Commits entries as one change, if they change anything.
    fn commit(&mut self, commands: impl IntoIterator<Item = Command>) -> Option<()> {
        let (before, index) = (
            self.state.map.clone(),
            LogIndex(self.state.map.version.0 + 1),
        );
        for command in commands {
            Arc::make_mut(&mut self.state).apply(index, command);
        }
        if self.slot().born != before.slots[0].born {
            self.acknowledged.clear();
        }
        if self.slot().epoch != before.slots[0].epoch {
            self.inherited = self.acknowledged.len();
        }
        self.maps.push(self.state.map.clone());
        (self.state.map != before).then_some(())
    }

    /// The slot in one of the maps, if that shows the node's present process in service.
    fn serving(&self, number: usize, view: usize) -> Option<&Slot> {
        let (map, me) = (
            &self.maps[view],
            process(number, self.nodes[number].restarts),
        );
        let node = &map.nodes[&me.node];
        (node.incarnation == Some(me.incarnation) && node.tenure.is_some()).then(|| &map.slots[0])
    }

    /// The node as it is once it has read the maps up to `view`.
    fn advanced(&self, number: usize, view: usize) -> Node {
        let mut node = Node {
            view,
            ..self.nodes[number].clone()
        };
        for pair in self.maps[self.nodes[number].view..=view].windows(2) {
            let (old, new) = (&pair[0].slots[0], &pair[1].slots[0]);
            if old.born != new.born || !new.involves(id(number)) {
                node.journal.clear();
            }
            let mut holders = new.standbys.clone();
            holders.extend(&new.joiners);
            node.level
                .retain(|held| old.epoch == new.epoch && holders.contains(held));
            node.vouched = node.vouched.filter(|joiner| new.joiners.contains(joiner));
        }
        node
    }

    fn copies_hold_what_was_acknowledged(&self) -> bool {
        // A new process may be named as the owner of a lost slot, but never serves with it.
        let has_copy = |&number: &usize| {
            self.slot().copies().any(|copy| copy == id(number))
                && !self.state.map.nodes[&id(number)].joining
        };
        NODES.filter(has_copy).all(|number| {
            self.advanced(number, self.maps.len() - 1)
                .journal
                .starts_with(&self.acknowledged)
        })
    }

    /// A suspended copy is sent nothing but what this epoch's owner commits.
    fn suspended_copies_lack_only_this_epoch(&self) -> bool {
        let lags = |&number: &usize| self.slot().lagging.iter().any(|it| it.node == id(number));
        NODES.filter(lags).all(|number| {
            let journal = self.advanced(number, self.maps.len() - 1).journal;
            journal.starts_with(&self.acknowledged[..self.inherited])
        })
    }
}

struct Takeover(Option<Broken>);

impl Takeover {
    fn breaks(&self, rule: Broken) -> bool {
        self.0 == Some(rule)
    }

    fn lead(&self, world: &mut World, entry: Entry) -> Option<()> {
        let command = match entry {
            Entry::Down(number) => Command::Demote(vec![death(&world.state, id(number))?]),
            Entry::CopiesDown => {
                let death = |copy| death(&world.state, copy);
                Command::Demote(world.slot().copies().filter_map(death).collect())
            }
            Entry::Suspend(number) => Command::Demote(vec![Demotion {
                fault: Fault::Unresponsive,
                ..death(&world.state, id(number))?
            }]),
            Entry::Up(number) => Command::Up(vec![(
                id(number),
                process(number, world.nodes[number].restarts).incarnation,
            )]),
            Entry::GiveUp(number) => {
                world.state.map.in_service().next()?;
                Command::GiveUp {
                    node: id(number),
                    down_at: world.state.details[&id(number)].down_at,
                }
            }
            Entry::Plan(step, number) => world.plan(step, number),
            Entry::Synced => {
                let mut synced = world.synced.take()?;
                if self.breaks(Broken::StaleSynced) {
                    synced.joiner = *world
                        .slot()
                        .joiners
                        .iter()
                        .find(|it| it.node == synced.joiner.node)?;
                }
                Command::Synced(vec![CaughtUp::Slot(synced)])
            }
        };
        world.commit([command])
    }

    fn restart(&self, world: &mut World, number: usize) -> Option<()> {
        let restarts = u8::from(!self.breaks(Broken::NoIncarnations));
        let new = process(number, restarts);
        if restarts > 0 {
            let enter_joint = Command::EnterJoint {
                enter: vec![(new.node, new.incarnation)],
                retire: Vec::new(),
            };
            world.commit([Command::Admit(new), enter_joint, Command::LeaveJoint])?;
        }
        world.nodes[number] = Node {
            restarts,
            view: world.maps.len() - 1,
            ..Node::default()
        };
        Some(())
    }

    fn own(&self, world: &mut World, number: usize, view: usize, deed: Deed) -> Option<()> {
        let slot = world.serving(number, view)?.clone();
        world.nodes[number] = world.advanced(number, view);
        let node = &mut world.nodes[number];
        match deed {
            Deed::Write => {
                world.records = (world.records < MOST_RECORDS).then_some(world.records + 1)?;
                node.journal.push(world.records);
                node.level.clear();
            }
            Deed::Vouch => {
                let joiner = *slot
                    .joiners
                    .iter()
                    .find(|it| node.vouched.is_none() && node.level.contains(it))?;
                node.vouched = Some(joiner);
                world.synced = Some(Synced {
                    slot: SlotId(0),
                    epoch: slot.epoch,
                    joiner,
                });
            }
            Deed::CopyTo(to) => self.copy(world, &slot, number, to)?,
            Deed::Acknowledge => self.acknowledge(world, &slot, number)?,
        }
        Some(())
    }

    fn copy(&self, world: &mut World, slot: &Slot, from: usize, to: usize) -> Option<()> {
        let held = holder(slot, to).filter(|held| !world.nodes[from].level.contains(held))?;
        let agrees = |theirs: &Slot| {
            slot.epoch == theirs.epoch && holder(theirs, to) == Some(held)
                || self.breaks(Broken::NoFence)
        };
        let view = (world.nodes[to].view..world.maps.len())
            .find(|&view| world.serving(to, view).is_some_and(agrees))?;
        world.nodes[to] = Node {
            journal: world.nodes[from].journal.clone(),
            ..world.advanced(to, view)
        };
        world.nodes[from].level.push(held);
        world.nodes[from].level.sort();
        Some(())
    }

    fn acknowledge(&self, world: &mut World, slot: &Slot, number: usize) -> Option<()> {
        (slot.born == world.slot().born).then_some(())?;
        let node = &world.nodes[number];
        let vouched = node.vouched.filter(|_| !self.breaks(Broken::ForgetsJoiner));
        let is_excused = |held: &Holder| {
            let role = world.maps[node.view].role(held.node);
            self.breaks(Broken::TrustsSuspension) && role == Role::Suspended
        };
        let is_level = |held: &Holder| node.level.contains(held) || is_excused(held);
        let is_committed = slot.standbys.iter().chain(&vouched).all(is_level)
            || self.breaks(Broken::WaitsForOneCopy) && slot.standbys.iter().any(is_level);
        (is_committed && !world.acknowledged.starts_with(&node.journal)).then_some(())?;
        world.forked |= !node.journal.starts_with(&world.acknowledged);
        world.acknowledged = node.journal.clone();
        if slot.epoch != world.slot().epoch {
            world.inherited = world.acknowledged.len();
        }
        Some(())
    }
}

impl Model for Takeover {
    type State = World;
    type Action = Action;

    /// All three in service, with three copies and with two.
    fn init_states(&self) -> Vec<World> {
        let bootstrap_nodes: Vec<_> = NODES.map(|number| process(number, 0)).collect();
        let mut full = World {
            state: Arc::new(genesis(&bootstrap_nodes)),
            maps: Vec::new(),
            nodes: Default::default(),
            synced: None,
            records: 0,
            acknowledged: Vec::new(),
            inherited: 0,
            forked: false,
        };
        full.commit([Command::Up(
            bootstrap_nodes
                .iter()
                .map(|it| (it.node, it.incarnation))
                .collect(),
        )]);
        full.commit([Command::Declare(vec![Declaration {
            slot: SlotId(0),
            epoch: full.slot().epoch,
            replaces: full.slot().content_since,
            content: Content::Routes,
        }])]);
        full.maps.drain(..full.maps.len() - 1);
        let mut short = World {
            maps: Vec::new(),
            ..full.clone()
        };
        short.commit([short.plan(Step::Drop, 2)]);
        vec![full, short]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        for number in NODES {
            let views = world.nodes[number].view..world.maps.len();
            for view in views.filter(|&view| world.maps[view].slots[0].owner == id(number)) {
                let deeds = [Deed::Write, Deed::Vouch, Deed::Acknowledge]
                    .into_iter()
                    .chain(NODES.map(Deed::CopyTo));
                actions.extend(deeds.map(|deed| Action::Own { number, view, deed }));
            }
            if world.maps.len() <= MOST_CHANGES {
                let plans =
                    [Step::Join, Step::HandOver, Step::Drop].map(|step| Entry::Plan(step, number));
                let entries = [
                    Entry::Down(number),
                    Entry::CopiesDown,
                    Entry::Suspend(number),
                    Entry::Up(number),
                    Entry::GiveUp(number),
                    Entry::Synced,
                ];
                actions.extend(entries.into_iter().chain(plans).map(Action::Lead));
                actions.push(Action::Restart(number));
            }
        }
    }

    fn next_state(&self, last: &World, action: Action) -> Option<World> {
        let mut world = last.clone();
        match action {
            Action::Lead(entry) => self.lead(&mut world, entry)?,
            Action::Restart(number) => self.restart(&mut world, number)?,
            Action::Own { number, view, deed } => self.own(&mut world, number, view, deed)?,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safety = Property::always(SAFETY, |_, world: &World| {
            !world.forked
                && world.copies_hold_what_was_acknowledged()
                && world.suspended_copies_lack_only_this_epoch()
        });
        let reach = Property::sometimes(
            "a former joiner carries on the stream",
            |_, world: &World| {
                let was_joiner = world.maps.iter().any(|map| {
                    map.slots[0]
                        .joiners
                        .iter()
                        .any(|it| it.node == world.slot().owner)
                });
                was_joiner && world.acknowledged.len() == 2
            },
        );
        let resumes = Property::sometimes(
            "a copy that was suspended is whole again",
            |_, world: &World| {
                let standbys = &world.slot().standbys;
                let mut lagged = world.maps.iter().filter_map(|it| it.slots[0].lagging);
                lagged.any(|it| standbys.contains(&it)) && world.acknowledged.len() == 2
            },
        );
        if self.0.is_some() {
            vec![safety]
        } else {
            vec![safety, reach, resumes]
        }
    }
}

#[test]
fn the_rules_keep_every_acknowledged_record() {
    let checker = Takeover(None).checker().threads(4).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_rule_is_needed() {
    use Broken::*;
    for rule in [
        WaitsForOneCopy,
        NoFence,
        ForgetsJoiner,
        StaleSynced,
        TrustsSuspension,
        NoIncarnations,
    ] {
        let checker = Takeover(Some(rule)).checker().threads(4).spawn_bfs().join();
        let path = checker.assert_any_discovery(SAFETY);
        println!("{rule:?}: {:?}", path.into_actions());
    }
}
