//! The generated traffic must have the shape of the real thing.

use std::ops::RangeInclusive;

use foldhash::{HashMap, HashSet};
use reference::Rank;

use super::*;
use crate::bgp;
use crate::checker::Ledger;
use crate::world::{Change, PeersShape, populate};

fn loaded(prefixes: usize, paths: usize, contested: f64) -> (World, Workload, Vec<Change>) {
    let peers = PeersShape {
        clients: 10,
        border_routers: 1,
        edge_routers: 8,
        ebgp: 8,
        upstreams: 2,
        ..PeersShape::default()
    };
    let mut world = World::new(populate(&peers).unwrap());
    let mut workload = Workload::new(
        &mut world,
        &TableShape {
            prefixes,
            paths,
            contested,
            ..TableShape::default()
        },
        1,
    );
    let intents = workload.load(&world, 0..0, |_| true);
    let changes = world.enact(intents);
    (world, workload, changes)
}

#[track_caller]
fn assert_ratio(part: usize, whole: usize, bounds: RangeInclusive<f64>) {
    let ratio = part as f64 / whole as f64;
    assert!(bounds.contains(&ratio), "{ratio} is not in {bounds:?}");
}

#[test]
fn a_table_has_the_shape_of_the_real_one() {
    let (world, _, changes) = loaded(220_000, 800_000, 0.1);
    let paths = world.table.iter().map(|paths| paths.len()).sum();
    assert_ratio(paths, 800_000, 0.97..=1.03);
    assert_ratio(paths, changes.len(), 6.3..=7.7);
    let count = |test: fn(&&Prefix) -> bool| world.prefixes.iter().filter(test).count();
    assert_ratio(count(|p| p.ipv6), 220_000, 0.2..=0.2);
    assert_ratio(count(|p| p.length == 24), count(|p| !p.ipv6), 0.58..=0.62);

    let mut bytes = Vec::new();
    let routes = changes.iter().filter_map(|change| world.sent(change.sent));
    let routes: Vec<_> = routes.filter(|route| route.next_hop.is_ipv4()).collect();
    for route in &routes {
        bgp::announce(&mut bytes, route, [Prefix::new(0, 0, false)].into_iter());
    }
    assert_ratio(
        bytes.len() - routes.len() * (bgp::HEADER + 5),
        routes.len(),
        63.0..=72.0,
    );
}

#[test]
fn churn_has_the_shape_of_the_real_one() {
    let (mut world, mut workload, _) = loaded(220_000, 800_000, 0.1);
    for (spread, hot_share) in [(Spread::Skewed, 0.7..=0.82), (Spread::Even, 0.0..=0.02)] {
        let (before, intents) = (
            world.table.clone(),
            workload.churn(&world, 0..2_000_000, 80_000, spread),
        );
        let changes = world.enact(intents);
        let mut touches = HashMap::<_, usize>::default();
        changes
            .iter()
            .flat_map(|c| &c.prefixes)
            .for_each(|&p| *touches.entry(p).or_default() += 1);
        let mut touches: Vec<_> = touches.into_values().collect();
        touches.sort_unstable();
        let updates = touches.iter().sum();
        assert_ratio(updates, 160_000, 0.98..=1.01);
        assert_ratio(touches.iter().rev().take(1000).sum(), updates, hot_share);
        assert_ratio(updates, changes.len(), 2.0..=2.8);
        let singles = changes
            .iter()
            .filter(|change| change.prefixes.len() == 1)
            .count();
        assert_ratio(singles, changes.len(), 0.72..=0.85);
        let ledger = Ledger::new(&world, &before, &changes, 0);
        assert_ratio(
            ledger.decisions().map(|(_, all)| all.len()).sum(),
            updates,
            0.31..=0.39,
        );
    }
}

#[test]
fn every_step_of_the_decision_process_decides_somewhere() {
    let (world, ..) = loaded(20_000, 160_000, 1.0);
    let deciding_step = |a: &Rank, b: &Rank| {
        let (a_early, b_early, a_late, b_late) =
            (a.before_med, b.before_med, a.after_med, b.after_med);
        let differences = [
            a_early.local_pref != b_early.local_pref,
            a_early.path_length != b_early.path_length,
            a_early.origin != b_early.origin,
            a.neighbour_as == b.neighbour_as && a.med != b.med,
            a_late.internal != b_late.internal,
            a_late.igp_cost != b_late.igp_cost,
            a_late.router_id != b_late.router_id,
            a_late.cluster_list_length != b_late.cluster_list_length,
            a_late.address != b_late.address,
        ];
        differences.iter().position(|&differs| differs)
    };
    let steps = world.table.iter().filter_map(|paths| {
        let best = world.best(paths.iter().copied());
        let second = world.best(paths.iter().copied().filter(|&path| path != best));
        deciding_step(world.rank(best.version)?, world.rank(second.version)?)
    });
    assert_eq!(steps.collect::<HashSet<_>>().len(), 9);
}

#[test]
fn bystanders_change_a_best_path_each_time_and_none_that_the_disturbance_does() {
    let (mut world, mut workload, _) = loaded(20_000, 80_000, 0.1);
    let (before, mut intents) = (
        world.table.clone(),
        workload.bystanders(&world, 0..3_000_000, 1000),
    );
    intents.extend(workload.flood(&world, 0, 50_000));
    intents.extend(workload.flap_down(&world, 1, 20_000));
    let changes = world.enact(intents);
    let ledger = Ledger::new(&world, &before, &changes, 0);
    let (mut timed, mut last_paths) = (0, 0);
    for (_, all) in ledger
        .decisions()
        .filter(|(_, all)| all.iter().any(|it| it.timed))
    {
        assert!(all.iter().all(|decision| decision.timed));
        timed += all.len();
        last_paths += all.iter().filter(|it| it.best.version == NOTHING).count();
    }
    assert_eq!(timed, 3000);
    assert_ratio(last_paths, timed, 0.3..=0.4);
}
