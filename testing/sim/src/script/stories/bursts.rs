//! A burst in which hot routes change about once in three withdraw barriers, counted in holds of input.

use super::{failures, streams::stats};
use crate::{
    Violation,
    check::require,
    plan::{Plan, prefix},
    script::Script,
    time::{micros, millis},
    world::World,
};

const HOT: usize = 100;
const PREFIXES: usize = 1500;

/// A second of 4,000 UPDATEs. Each changes one of so many hot routes, and one that has rested.
fn holds_in_burst(world: &mut World, hot: usize) -> Result<u64, Violation> {
    let before = stats(world).counters.input_holds;
    for rested in (HOT..PREFIXES).cycle().take(4000) {
        let numbers = [world.dice.within(0..hot), rested];
        world.announce(1, &numbers.map(|it| world.plan.prefixes[it]))?;
        world.run_for(micros(250))?;
    }
    Ok(stats(world).counters.input_holds - before)
}

#[test]
fn input_is_held_for_a_route_that_never_rests_and_not_for_those_that_miss_barriers_by_chance() {
    let story = |Script { world, .. }: &mut Script| {
        (0..world.peers.len()).try_for_each(|it| world.withdraw_all(it))?;
        world.run_for(millis(500))?;
        let holds = holds_in_burst(world, HOT)?;
        require!(holds == 0, "work", "input was held {holds} times");
        let holds = holds_in_burst(world, 1)?;
        require!(holds > 0, "I8", "a route was left without its proof");
        Ok(())
    };
    let plan = |plan: &mut Plan| {
        plan.latency = millis(1);
        plan.prefixes = (0..).map(prefix).take(PREFIXES).collect();
    };
    assert_eq!(failures(0, 3, plan, story).next(), None);
}

/// These links deliver in bunches, so even the hottest route meets a quiet barrier within about twenty.
#[test]
fn between_sites_input_is_not_held_for_a_route_that_misses_most_barriers() {
    let story = |Script { world, .. }: &mut Script| {
        (0..world.peers.len()).try_for_each(|it| world.withdraw_all(it))?;
        world.run_for(millis(500))?;
        for second in 0..6 {
            let holds = holds_in_burst(world, 1)?;
            require!(holds == 0, "work", "{holds} holds in second {second}");
        }
        Ok(())
    };
    let plan = |plan: &mut Plan| {
        plan.latency = millis(10);
        plan.prefixes = (0..).map(prefix).take(PREFIXES).collect();
    };
    assert_eq!(failures(0, 3, plan, story).next(), None);
}
