//! Followers that count for themselves: what one takes for committed is never replaced.
//!
//! Five nodes, since with fewer a follower needs no witness. Elections and appends are Raft's, each as
//! one step. A witness's word reaches every follower at once, which is the worst case. The roster does not change: a
//! follower counts only for the entry after the last that it has applied, by the roster in force there.

use ids::{Incarnation, NodeId};
use stateright::{Checker, Model, Property};

use crate::raft::log::{Position, Witnesses};

const NODES: usize = 5;
const QUORUM: usize = NODES / 2 + 1;
const TERMS: usize = 3;
const MOST_ENTRIES: usize = 2;
const SAFETY: &str = "a committed entry is never replaced";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Broken {
    /// What a witness told an earlier leader counts for the present one.
    OldWord,
    /// An entry of an earlier term is committed by counting.
    OldEntry,
    /// A witness counts however little of the log it holds.
    AnyIndex,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    term: u8,
    leads: bool,
    /// The term of each entry.
    log: Vec<u8>,
    /// How much of each term's leader's log it has said that it holds. A leader holds all its own.
    said: [u8; TERMS],
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct World {
    /// Sorted, as it does not matter which is which.
    nodes: [Node; NODES],
    /// The term of each entry that some follower has counted as committed, and the term in which it did.
    committed: [Option<(u8, u8)>; MOST_ENTRIES],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// The voters are a set of bits.
    Elect {
        winner: usize,
        voters: u8,
    },
    Append(usize),
    Copy {
        from: usize,
        to: usize,
        entries: usize,
    },
}

struct Commit(Option<Broken>);

impl Node {
    fn last(&self) -> (u8, usize) {
        (self.log.last().copied().unwrap_or(0), self.log.len())
    }
}

/// Each as a set of bits.
fn quorums() -> impl Iterator<Item = u8> {
    (0u8..1 << NODES).filter(|it| it.count_ones() as usize == QUORUM)
}

impl World {
    fn elect(&mut self, winner: usize, voters: u8) -> Option<()> {
        let term = 1 + self.nodes.iter().map(|it| it.term).max()?;
        let last = self.nodes[winner].last();
        for (number, node) in self.nodes.iter_mut().enumerate() {
            if voters >> number & 1 == 1 {
                (node.last() <= last).then_some(())?;
                (node.term, node.leads) = (term, number == winner);
            }
        }
        (usize::from(term) <= TERMS).then_some(())
    }

    /// Whether a node leads in `term` or a later one, or could be elected.
    fn may_lead(&self, node: &Node, term: u8) -> bool {
        let voters = self.nodes.iter().filter(|it| it.last() <= node.last());
        node.leads && node.term >= term || voters.count() >= QUORUM
    }

    fn leader(&self, number: usize) -> Option<Node> {
        Some(self.nodes[number].clone()).filter(|it| it.leads)
    }

    fn copy(&mut self, leader: Node, to: usize, entries: usize) -> Option<()> {
        let (follower, sent) = (&mut self.nodes[to], leader.log.get(..entries)?);
        (follower.term <= leader.term).then_some(())?;
        (follower.term, follower.leads) = (leader.term, false);
        if !follower.log.starts_with(sent) {
            follower.log = sent.to_vec();
        }
        let said = &mut follower.said[usize::from(leader.term) - 1];
        *said = (entries as u8).max(*said);
        Some(())
    }
}

impl Commit {
    /// The follower has heard whichever word of each witness helps it most.
    fn count(&self, world: &mut World, follower: usize, index: usize) -> Option<()> {
        let me = &world.nodes[follower];
        let (term, held) = (u64::from(me.term), *me.log.get(index - 1)?);
        (usize::from(*me.said.get(usize::from(me.term).checked_sub(1)?)?) >= index).then_some(())?;
        let is = |rule| self.0 == Some(rule);
        let entry = Position {
            term: if is(Broken::OldEntry) {
                term
            } else {
                held.into()
            },
            index: index as u64,
        };
        let is_heard = |number: usize| {
            let mut words = (1..)
                .zip(world.nodes[number].said)
                .filter(|&(_, said)| said > 0);
            words.any(|(said_in, said)| {
                let mut witnesses = Witnesses::default();
                let holds = Position {
                    term: if is(Broken::OldWord) { term } else { said_in },
                    index: if is(Broken::AnyIndex) {
                        u64::MAX
                    } else {
                        said.into()
                    },
                };
                witnesses.note(NodeId(0), Incarnation(1), holds);
                witnesses.of(entry, term).is_some_and(|it| it.count() > 0)
            })
        };
        let holders = (0..NODES).filter(|&it| is_heard(it)).count();
        (holders >= QUORUM).then_some(())?;
        let counted = (held, me.term);
        world.committed[index - 1].get_or_insert(counted);
        Some(())
    }
}

impl Model for Commit {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        for number in 0..NODES {
            let quorums = quorums().filter(|it| it >> number & 1 == 1);
            actions.extend(quorums.map(|voters| Action::Elect {
                winner: number,
                voters,
            }));
            actions.push(Action::Append(number));
            for entries in 1..=MOST_ENTRIES {
                let others = (0..NODES).filter(|&to| to != number && world.nodes[number].leads);
                actions.extend(others.map(|to| Action::Copy {
                    from: number,
                    to,
                    entries,
                }));
            }
        }
    }

    fn next_state(&self, last: &World, action: Action) -> Option<World> {
        let mut world = last.clone();
        match action {
            Action::Elect { winner, voters } => world.elect(winner, voters)?,
            Action::Append(number) => {
                let leader = last
                    .leader(number)
                    .filter(|it| it.log.len() < MOST_ENTRIES)?;
                let node = &mut world.nodes[number];
                node.log.push(leader.term);
                node.said[usize::from(leader.term) - 1] = node.log.len() as u8;
            }
            Action::Copy { from, to, entries } => world.copy(last.leader(from)?, to, entries)?,
        }
        for (follower, index) in
            (0..NODES).flat_map(|it| (1..=MOST_ENTRIES).map(move |at| (it, at)))
        {
            self.count(&mut world, follower, index);
        }
        world.nodes.sort();
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safety = Property::always(SAFETY, |_, world: &World| {
            let mut committed = (0..)
                .zip(world.committed)
                .filter_map(|(at, it)| Some((at, it?)));
            committed.all(|(at, (entry, counted_in))| {
                let mut later = world
                    .nodes
                    .iter()
                    .filter(|it| world.may_lead(it, counted_in));
                later.all(|leader| leader.log.get::<usize>(at) == Some(&entry))
            })
        });
        let reach = Property::sometimes(
            "two leaders' entries commit",
            |_, world: &World| matches!(world.committed, [Some((first, _)), Some((second, _))] if first < second),
        );
        if self.0.is_some() {
            vec![safety]
        } else {
            vec![safety, reach]
        }
    }
}

#[test]
fn what_a_follower_counts_as_committed_is_never_replaced() {
    let checker = Commit(None).checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_rule_is_needed() {
    for rule in [Broken::OldWord, Broken::OldEntry, Broken::AnyIndex] {
        let checker = Commit(Some(rule)).checker().spawn_bfs().join();
        println!(
            "{rule:?}: {:?}",
            checker.assert_any_discovery(SAFETY).into_actions()
        );
    }
}
