//! How a cluster is created, forms again, changes its voters and is recovered.
//!
//! However many disks are empty, corrupt or foreign, or if one is old, no second cluster forms and no
//! confirmed change is lost. With one bad disk, a cluster of two or more forms again.
//!
//! Every decision is the real code's: who may bootstrap, each stamp, what the leader commits and refuses, when
//! a record counts as saved, and which disk refuses a recovery. Messages and their timing are left to `tests/faults`.

mod world;

use std::mem::discriminant;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stateright::{Checker, Model, Property};

use world::{LOST, Left, Step, World};

const PROMISES: &str = "every promise holds";

struct Search(World);

impl Model for Search {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![self.0.clone()]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Step>) {
        world.steps(actions)
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        world.after(step)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let holds = |_: &Self, world: &World| world.broken_promises().is_empty();
        vec![Property::always(PROMISES, holds)]
    }
}

fn world(machines: usize, voters: usize, limits: [u8; 5]) -> World {
    let [bootstraps, changes, relists, damages, recoveries] = limits;
    let left = Left {
        bootstraps,
        changes,
        relists,
        damages,
        recoveries,
    };
    World::new(machines, voters, left)
}

#[test]
fn the_promises_hold_in_every_state_of_small_clusters() {
    for start in [
        world(2, 2, [2, 1, 0, 2, 0]),
        world(3, 3, [1, 1, 0, 2, 0]),
        world(3, 3, [1, 1, 0, 0, 1]),
        world(3, 2, [1, 0, 1, 1, 0]),
        world(2, 1, [2, 1, 1, 1, 0]),
    ] {
        let checker = Search(start).checker().spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        if let Some(path) = checker.discovery(PROMISES) {
            let broken = path.last_state().broken_promises();
            panic!("{broken:?} after {:?}", path.into_actions());
        }
    }
}

/// One long story, with its own weights for the kinds of step.
fn wander(seed: u64) -> Vec<Step> {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut world = world(
        4 + seed as usize % 4,
        1 + seed as usize % 5 % 4,
        [60, 30, 30, 40, 3],
    );
    let [save, stop, damage, edit] = [20..80, 1..13, 1..6, 4..34].map(|it| rng.random_range(it));
    let weight = |step: &Step| match step {
        Step::Save(_) => save,
        Step::Bootstrap(_) | Step::Advance | Step::Join(_) => 40,
        Step::Change { .. } | Step::Relist(_) => edit,
        Step::Restart(_) | Step::PowerLoss | Step::GiveFile(_) | Step::DeleteStandalone(_) => stop,
        Step::OldDisk(..) => 3 * damage,
        Step::Wipe(_) | Step::Recover(..) => 1u32,
    };
    let mut taken = Vec::new();
    for _ in 0..400 {
        let mut steps = Vec::new();
        world.steps(&mut steps);
        let mut kinds = Vec::<Step>::new();
        for step in &steps {
            if kinds
                .iter()
                .all(|it| discriminant(it) != discriminant(step))
            {
                kinds.push(*step);
            }
        }
        let Ok(kind) = kinds.choose_weighted(&mut rng, weight) else {
            break;
        };
        steps.retain(|it| discriminant(it) == discriminant(kind));
        let step = *steps.choose(&mut rng).unwrap();
        if let Some(next) = world.after(step) {
            taken.push(step);
            world = next;
            let broken = world.broken_promises();
            assert!(broken.is_empty(), "seed {seed}: {broken:?} after {taken:?}");
        }
    }
    taken
}

/// `STORIES=100000` makes a longer search.
#[test]
fn and_in_long_stories_of_up_to_seven_machines() {
    let stories = std::env::var("STORIES").map_or(1500, |it| it.parse().unwrap());
    let steps = Vec::from_iter((0..stories).flat_map(wander));
    let count = |test: fn(&&Step) -> bool| steps.iter().filter(test).count() as u64;
    let counts = [
        count(|it| matches!(it, Step::Bootstrap(_))),
        count(|it| matches!(it, Step::Relist(_))),
        count(|it| matches!(it, Step::OldDisk(..))),
        count(|it| matches!(it, Step::Recover(..))),
    ];
    println!(
        "{} steps; bootstraps, changes of the nodes, old disks, recoveries: {counts:?}",
        steps.len()
    );
    assert!(counts.iter().all(|&it| it > stories / 5));
}

/// So the guarantee has to assume that there is none.
#[test]
fn an_old_disk_beside_an_empty_one_can_lose_a_change() {
    let mut start = world(3, 3, [1, 1, 0, 2, 0]);
    start.has_two_bad_disks = true;
    let path = Search(start)
        .checker()
        .spawn_bfs()
        .join()
        .assert_any_discovery(PROMISES);
    assert!(path.last_state().broken_promises().contains(LOST));
}
