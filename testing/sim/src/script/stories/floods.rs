//! Something happens while the shards have postponed the routes of a flood.

use super::tell;
use crate::{
    check::Verdict,
    plan::{Plan, Profile, draw_threads, prefix},
    script::Script,
    time::{Dice, millis},
    world::World,
};

const FLOODER: usize = 0;

fn is_postponing(world: &World) -> bool {
    let processes = world.machines.iter().flat_map(|it| &it.process);
    (processes.flat_map(|it| &it.workers)).any(node::Worker::has_postponed_routes)
}

/// A source replaces its table twice, while all peers go on making small changes.
#[track_caller]
fn tell_of_flood(event: fn(&mut Script) -> Verdict) {
    tell(
        5,
        |plan| plan.prefixes = (0..2500).map(prefix).collect(),
        |script| {
            script.world.cap_nics(Some(100), false);
            for _ in 0..2 {
                script.world.withdraw_all(FLOODER)?;
                for some in script.world.plan.prefixes.clone().chunks(2) {
                    script.world.announce(FLOODER, some)?;
                }
            }
            script.run_until("postponed routes", is_postponing)?;
            script.world.workload.pace = Some(millis(10));
            script.wait(millis(1)..millis(80))?;
            event(script)?;
            script.world.workload.stop();
            Ok(())
        },
    );
}

#[test]
fn a_node_dies() {
    tell_of_flood(|script| {
        let victim = script.victim(Some(script.owner_of(FLOODER)));
        script.kill(victim);
        script.wait(millis(5)..millis(500))?;
        script.start_all()
    });
}

#[test]
fn a_node_pauses() {
    tell_of_flood(Script::pause);
}

#[test]
fn the_policy_changes() {
    tell_of_flood(Script::reconfigure);
}

/// A crowd is connected to a new cluster when the sources send their tables.
fn tell_of_first_load(seed: u64, event: fn(&mut Script) -> Verdict) -> Verdict {
    let mut plan = Plan::plain(3);
    (plan.threads, plan.prefixes) = (draw_threads(seed), (0..6000).map(prefix).collect());
    for host in 0..110 {
        let address = [198, 19, 100, host].into();
        plan.peers.push(Profile {
            address,
            ..plan.peers[3]
        });
    }
    let mut script = Script {
        world: World::with_plan(plan, Dice::new(seed)),
        ..Script::new(seed)
    };
    script.start_all()?;
    script.converge()?;
    script.world.checks.health.settled = None;
    script.world.cap_nics(Some(100), false);
    script.world.fill_tables()?;
    script.run_until("export held back", |world| {
        let processes = world.machines.iter().flat_map(|machine| &machine.process);
        (processes.flat_map(|process| &process.workers)).any(node::Worker::holds_export_back)
    })?;
    event(&mut script)?;
    script.converge()
}

#[test]
fn a_node_dies_in_the_first_load() {
    let verdict = tell_of_first_load(0, |script| {
        script.kill(script.owner_of(FLOODER));
        script.wait(millis(5)..millis(500))?;
        script.start_all()
    });
    verdict.unwrap_or_else(|violation| panic!("{violation}"));
}

#[test]
fn the_policy_changes_in_the_first_load() {
    tell_of_first_load(1, Script::reconfigure).unwrap_or_else(|violation| panic!("{violation}"));
}
