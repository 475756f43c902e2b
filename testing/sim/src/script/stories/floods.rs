//! Something happens while the shards have postponed the routes of a flood.

use super::tell;
use crate::{check::Verdict, script::Script, time::millis, world::World};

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
        |plan| plan.prefixes = (0..2500).map(crate::plan::prefix).collect(),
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
