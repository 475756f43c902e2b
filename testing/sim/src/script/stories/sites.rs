//! Nodes in three distant sites, whose shards are all decided in the leader's.

use super::tell;
use crate::{
    check::require,
    plan::Plan,
    time::{millis, seconds},
    world::World,
};

fn in_sites(plan: &mut Plan) {
    (plan.zones, plan.latency) = (Some(3), millis(4));
    plan.prefixes = (0..500).map(crate::plan::prefix).collect();
}

fn decides_only_on(world: &World, nodes: &[usize]) -> bool {
    let map = world.machines[0].map(world.now).expect("a settled cluster");
    let is_there = |owner| nodes.iter().any(|&it| world.machines[it].id == owner);
    map.shards.iter().all(|shard| is_there(shard.owner))
}

#[test]
fn the_site_that_decides_all_shards_dies_in_churn_and_no_session_ends() {
    tell(6, in_sites, |script| {
        let site = script.zone(script.leader(), 0);
        script.world.workload.pace = Some(millis(50));
        for _ in 0..70 {
            if !decides_only_on(&script.world, &site) {
                script.world.run_for(seconds(1))?;
            }
        }
        let is_gathered = decides_only_on(&script.world, &site);
        require!(is_gathered, "the story", "shards are outside {site:?}");
        for source in script.world.sources() {
            script.world.flap(source)?;
        }
        site.into_iter().for_each(|node| script.kill(node));
        script.world.run_for(seconds(2))?;
        script.world.workload.stop();
        script.wait_for_the_routes()?;
        script.start_all()
    });
}
