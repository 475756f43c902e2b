//! A search for what no reflector would have sent while the configuration changes.
//!
//! Sources announce, withdraw, leave and come back. The operator changes import and export, and disables
//! them. Parsing, feeds, questions, decisions, commits and pulls come in any order, and the `judge` looks
//! at every message that a client reads. A failure is shrunk before it is printed.
//!
//! `CHANGES_RUNS` sets the number of runs, and `CHANGES_SEED` the first.

mod author;
mod judge;
mod rules;
mod sources;
mod stories;
mod world;

use std::collections::BTreeMap;

use author::{draw, draw_floods, draw_handovers, draw_ranked};
use judge::Failure;
use rules::{CLIENTS, Edit, Rules, SOURCES};
use world::World;

/// One that is not possible at the moment does nothing.
#[derive(Clone, Debug, PartialEq)]
enum Step {
    /// A source, a prefix and the length of the AS path. A source that is down connects first.
    Announce(usize, usize, usize),
    Withdraw(usize, usize),
    /// A refresh in which it announces nothing.
    Refresh(usize),
    End(usize),
    /// Its routes are those of a flood from now on, or are not. One of them is fed again.
    Flood(usize, bool),
    Apply(Vec<Edit>),
    /// The sessions that it ends lose the input that they have not parsed.
    ApplyAndCutOff(Vec<Edit>),
    /// A client begins a session, perhaps in place of its last.
    Connect(usize),
    /// A source's slot parses so many events at most, and the shards take so many of its messages.
    Parse(usize, usize),
    Deliver(usize, usize),
    AnswerReads(usize),
    /// A barrier's question reaches a source's slot.
    Hear(usize),
    Decide,
    Commit,
    /// The other node's shards have all stated the newest version.
    ConfirmElsewhere,
    Pull(usize),
    /// While a client is stalled, it leaves no want.
    Stall(usize, bool),
    Wait,
    /// The shard of this prefix, or the slot of this source, has a new epoch.
    MoveShard(usize),
    TakeOver(usize),
    /// The node becomes the standby of this prefix's shard, or its owner again.
    HandOver(usize),
    /// The node has a new tenure, and so knows of no session until each slot has listed its own.
    Rejoin,
    Settle,
}

use Step::*;

const ALL: usize = 1000;

/// Everybody gets a turn.
fn round() -> Vec<Step> {
    let mut steps = vec![Wait, Decide, Commit, Decide];
    steps.extend(
        (0..SOURCES).flat_map(|it| [Hear(it), Parse(it, ALL), AnswerReads(it), Deliver(it, ALL)]),
    );
    steps.extend([Decide, Commit, Decide, Commit]);
    steps.extend((0..CLIENTS).map(Pull));
    steps
}

fn run(first: &[Edit], steps: &[Step]) -> Result<(), Failure> {
    let mut rules = Rules::default();
    first.iter().for_each(|&it| rules.edit(it));
    let mut world = World::new(rules);
    (steps.iter().chain([&Settle])).try_for_each(|it| world.step(it))
}

fn shrink(first: &[Edit], mut steps: Vec<Step>, failure: Failure) -> Vec<Step> {
    loop {
        let had = steps.len();
        for at in (0..had).rev() {
            let step = steps.remove(at);
            if run(first, &steps) != Err(failure) {
                steps.insert(at, step);
            }
        }
        if steps.len() == had {
            return steps;
        }
    }
}

fn search(draw: impl Fn(u64) -> (Vec<Edit>, Vec<Step>)) {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (first, runs) = (number("CHANGES_SEED", 0), number("CHANGES_RUNS", 3000));
    let mut failures = BTreeMap::<_, Vec<u64>>::new();
    for seed in first..first + runs {
        let (rules, steps) = draw(seed);
        if let Err(failure) = run(&rules, &steps) {
            failures.entry(failure).or_default().push(seed);
        }
    }
    for (&failure, seeds) in &failures {
        println!("{failure:?} in {} runs of {runs}", seeds.len());
        for &seed in seeds.iter().take(number("CHANGES_SHOWN", 3) as usize) {
            let (rules, steps) = draw(seed);
            println!("  {seed}: {rules:?}, {:?}", shrink(&rules, steps, failure));
        }
    }
    assert!(failures.is_empty());
}

#[test]
fn changes_send_nothing_that_one_reflector_would_not() {
    search(|seed| draw(false, seed));
}

#[test]
fn nor_do_they_while_shards_and_slots_move() {
    search(|seed| draw(true, seed));
}

#[test]
fn nor_with_path_ids_and_locations_or_a_decider_that_rejoins() {
    search(draw_ranked);
}

#[test]
fn nor_with_a_standby_that_takes_over() {
    search(draw_handovers);
}

#[test]
fn nor_while_floods_are_postponed() {
    search(draw_floods);
}
