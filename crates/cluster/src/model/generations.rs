//! Incarnations and generations: never can two generations both commit.
//!
//! Three nodes whose processes restart. A generation may be bootstrapped with any processes that have
//! ever been fresh, however long ago, since the bootstrap node may act on old news.

use ids::LogIndex;
use stateright::{Checker, Model, Property};

use super::{NODES, genesis, id, process};
use crate::raft::state::{Command, State};

const MOST_RESTARTS: u8 = 3;
const MOST_GENERATIONS: usize = 2;
const SAFETY: &str = "at most one generation has a quorum";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Broken {
    /// A process takes part in every generation that asks.
    JoinsTwo,
    /// Nodes that are absent at the bootstrap do not count towards the quorum.
    NoVacancies,
    /// A restarted process votes as its predecessor, in the generation that its disk names.
    VotesFromDisk,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct World {
    restarts: [u8; 3],
    /// The generations in which each node's present process takes part.
    joined: [[bool; MOST_GENERATIONS]; 3],
    /// The generations in which some earlier process of the node did.
    remembered: [[bool; MOST_GENERATIONS]; 3],
    generations: Vec<State>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Restart(usize),
    /// With which process of each node, if any.
    Found([Option<u8>; 3]),
    Join {
        number: usize,
        generation: usize,
    },
    Admit {
        number: usize,
        generation: usize,
    },
    EnterJoint {
        number: usize,
        generation: usize,
    },
    LeaveJoint(usize),
}

struct Generations(Option<Broken>);

impl Generations {
    fn has_quorum(&self, world: &World, generation: usize) -> bool {
        world.generations[generation]
            .roster
            .has_quorum(|node, voter| {
                NODES.filter(|&number| id(number) == node).any(|number| {
                    let is_there = world.joined[number][generation]
                        && process(number, world.restarts[number]).incarnation == voter;
                    is_there
                        || self.0 == Some(Broken::VotesFromDisk)
                            && world.remembered[number][generation]
                })
            })
    }

    fn commit(&self, world: &mut World, generation: usize, command: Command) -> Option<()> {
        // Indexes play no part here, and one value for all keeps the number of states small.
        self.has_quorum(world, generation).then(|| {
            world.generations[generation].apply(LogIndex(1), command);
        })
    }
}

impl Model for Generations {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        if world.restarts.iter().sum::<u8>() < MOST_RESTARTS {
            actions.extend(NODES.map(Action::Restart));
        }
        if world.generations.len() < MOST_GENERATIONS {
            let choices = |number: usize| (0..=world.restarts[number]).map(Some).chain([None]);
            for (a, b) in choices(0).flat_map(|a| choices(1).map(move |b| (a, b))) {
                actions.extend(choices(2).map(|c| Action::Found([a, b, c])));
            }
        }
        for generation in 0..world.generations.len() {
            actions.push(Action::LeaveJoint(generation));
            for number in NODES {
                actions.extend([
                    Action::Join { number, generation },
                    Action::Admit { number, generation },
                    Action::EnterJoint { number, generation },
                ]);
            }
        }
    }

    fn next_state(&self, last: &World, action: Action) -> Option<World> {
        let mut world = last.clone();
        let incarnation = |number: usize| process(number, last.restarts[number]);
        match action {
            Action::Restart(number) => {
                world.restarts[number] += 1;
                world.remembered[number] = std::mem::take(&mut world.joined[number]);
            }
            Action::Found(choice) => {
                let bootstrap_nodes: Vec<_> = NODES
                    .filter_map(|number| Some(process(number, choice[number]?)))
                    .collect();
                bootstrap_nodes.first()?;
                let mut state = genesis(&bootstrap_nodes);
                if self.0 == Some(Broken::NoVacancies) {
                    state
                        .roster
                        .voters
                        .retain(|&node, _| bootstrap_nodes.iter().any(|it| it.node == node));
                }
                world.generations.push(state);
            }
            Action::Join { number, generation } => {
                let is_free =
                    !world.joined[number].contains(&true) || self.0 == Some(Broken::JoinsTwo);
                let is_asked = world.generations[generation]
                    .is_current(id(number), incarnation(number).incarnation);
                world.joined[number][generation] = (is_free && is_asked).then_some(true)?;
            }
            Action::Admit { number, generation } => {
                self.commit(&mut world, generation, Command::Admit(incarnation(number)))?
            }
            Action::EnterJoint { number, generation } => {
                let enter = vec![(id(number), incarnation(number).incarnation)];
                self.commit(
                    &mut world,
                    generation,
                    Command::EnterJoint {
                        enter,
                        retire: Vec::new(),
                    },
                )?;
            }
            Action::LeaveJoint(generation) => {
                self.commit(&mut world, generation, Command::LeaveJoint)?
            }
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safety = Property::always(SAFETY, |model: &Self, world: &World| {
            (0..world.generations.len())
                .filter(|&generation| model.has_quorum(world, generation))
                .count()
                <= 1
        });
        let reach = Property::sometimes(
            "a generation outlives all its founders",
            |model: &Self, world: &World| {
                world.remembered.iter().all(|joined| joined[0]) && model.has_quorum(world, 0)
            },
        );
        if self.0.is_some() {
            vec![safety]
        } else {
            vec![safety, reach]
        }
    }
}

#[test]
fn the_rules_keep_generations_apart() {
    let checker = Generations(None).checker().threads(4).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_rule_is_needed() {
    for rule in [Broken::JoinsTwo, Broken::NoVacancies, Broken::VotesFromDisk] {
        let path = Generations(Some(rule))
            .checker()
            .spawn_bfs()
            .join()
            .assert_any_discovery(SAFETY);
        println!("{rule:?}: {:?}", path.into_actions());
    }
}
