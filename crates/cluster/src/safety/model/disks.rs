//! Stamps: a generation is never founded on a configuration that lacks a confirmed change.
//!
//! Five disks, of which any may miss any write, and one may be wiped. The power fails at any moment,
//! and any four or five of the nodes found the next generation.

use stateright::{Checker, Model, Property};

use crate::safety::formation::founders_needed;
use crate::settings::Stamp;

const DISKS: usize = 5;
const MOST_FOUNDINGS: u8 = 5;
const MOST_CHANGES: u8 = 2;
/// Of the two together.
const MOST_STEPS: u8 = 6;
const SAFETY: &str = "the configuration in force has every confirmed change";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Broken {
    /// A generation's number ranks its records before a majority has saved it.
    RanksAtOnce,
    /// The number follows that of the newest record, and not the highest that a founder knows.
    ForgetsNumbers,
    /// A bare majority founds.
    FewFounders,
}

/// A stamp, and a bit for each change that the configuration has.
type Record = (Stamp, u8);

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct World {
    /// Each record, and whether the running generation wrote it. Sorted, as the nodes are alike.
    disks: [(Record, bool); DISKS],
    in_force: Record,
    confirmed: u8,
    foundings: u8,
    changes: u8,
    was_wiped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// With a bit for each founder.
    Found(u8),
    Save(usize),
    Wipe(usize),
    Establish,
    Change,
}

struct Disks(Option<Broken>);

impl World {
    fn is_saved(&self) -> bool {
        let saved = self.disks.iter().filter(|it| **it == (self.in_force, true));
        saved.count() * 2 > DISKS
    }
}

impl Model for Disks {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let needed = founders_needed(DISKS) - usize::from(self.0 == Some(Broken::FewFounders));
        let may_step = world.foundings + world.changes < MOST_STEPS;
        if may_step && world.foundings < MOST_FOUNDINGS {
            let enough = (0..1 << DISKS).filter(|it: &u8| it.count_ones() as usize >= needed);
            actions.extend(enough.map(Action::Found));
        }
        if world.foundings == 0 {
            return;
        }
        actions.extend((0..DISKS).map(Action::Save));
        actions.extend((0..DISKS).filter(|_| !world.was_wiped).map(Action::Wipe));
        match world.in_force.0.is_established() {
            true => {
                actions.extend((may_step && world.changes < MOST_CHANGES).then_some(Action::Change))
            }
            false => actions.extend(world.is_saved().then_some(Action::Establish)),
        }
    }

    fn next_state(&self, last: &World, action: Action) -> Option<World> {
        let mut world = last.clone();
        let (stamp, changes) = last.in_force;
        match action {
            Action::Found(founders) => {
                let known = (0..DISKS).filter(|disk| founders >> disk & 1 == 1);
                let known = known.map(|disk| last.disks[disk].0);
                let (newest, changes) = known.clone().max()?;
                let highest = known.map(|(stamp, _)| stamp.founded).max()?;
                let stamp = match self.0 {
                    Some(Broken::RanksAtOnce) => newest.inherited(highest).edited(),
                    Some(Broken::ForgetsNumbers) => newest.inherited(0),
                    _ => newest.inherited(highest),
                };
                (world.in_force, world.foundings) = ((stamp, changes), last.foundings + 1);
                world.disks.iter_mut().for_each(|disk| disk.1 = false);
            }
            Action::Save(disk) => world.disks[disk] = (last.in_force, true),
            Action::Wipe(disk) => (world.disks[disk], world.was_wiped) = (Default::default(), true),
            Action::Establish => world.in_force.0 = stamp.edited(),
            Action::Change => {
                world.in_force = (stamp.edited(), changes | 1 << last.changes);
                world.changes += 1;
            }
        }
        if world.is_saved() && world.in_force.0.is_established() {
            world.confirmed |= world.in_force.1;
        }
        world.disks.sort();
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safety = Property::always(SAFETY, |_, world: &World| {
            world.in_force.1 & world.confirmed == world.confirmed
        });
        let reach = Property::sometimes(
            "a change that was not confirmed is lost",
            |_, world: &World| world.confirmed == 0b10,
        );
        match self.0 {
            Some(_) => vec![safety],
            None => vec![safety, reach],
        }
    }
}

#[test]
fn a_confirmed_change_outlasts_every_loss_of_power() {
    let checker = Disks(None).checker().threads(4).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_rule_is_needed() {
    for rule in [
        Broken::RanksAtOnce,
        Broken::ForgetsNumbers,
        Broken::FewFounders,
    ] {
        let checker = Disks(Some(rule)).checker().spawn_bfs().join();
        let path = checker.assert_any_discovery(SAFETY);
        println!("{rule:?}: {:?}", path.into_actions());
    }
}
