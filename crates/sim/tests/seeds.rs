//! The seeds that every change must pass.

use stratus_sim::{
    BACKBONE_SEEDS, DUAL_STACK_SEEDS, FIRST_ROUTED_SEED, SEEDS_WITH_NEW_RULES, SEEDS_WITH_PLACES,
    SEEDS_WITH_SIEVES, processors, run, run_all,
};

fn assert_all_pass(seeds: &[u64]) {
    let runs = run_all(seeds, processors(), |_| {});
    let failed = runs.iter().filter(|run| run.violation.is_some());
    let failed: Vec<String> = failed.map(ToString::to_string).collect();
    assert!(failed.is_empty(), "{}", failed.join("\n"));
}

#[test]
fn a_thousand_seeds_keep_every_promise() {
    assert_all_pass(&(0..1000).collect::<Vec<_>>());
}

#[test]
fn routed_seeds_keep_every_promise() {
    assert_all_pass(&(FIRST_ROUTED_SEED..).take(200).collect::<Vec<_>>());
}

#[test]
fn places_and_path_ids_keep_every_promise() {
    assert_all_pass(&SEEDS_WITH_PLACES.take(300).collect::<Vec<_>>());
}

#[test]
fn restarts_roles_and_signatures_keep_every_promise() {
    assert_all_pass(&BACKBONE_SEEDS.take(300).collect::<Vec<_>>());
}

#[test]
fn ipv6_sessions_and_dismissals_keep_every_promise() {
    assert_all_pass(&DUAL_STACK_SEEDS.take(200).collect::<Vec<_>>());
}

#[test]
fn update_groups_that_share_chunks_keep_every_promise() {
    assert_all_pass(&SEEDS_WITH_SIEVES.take(100).collect::<Vec<_>>());
}

#[test]
fn changes_of_import_rules_and_places_keep_every_promise() {
    assert_all_pass(&SEEDS_WITH_NEW_RULES.take(200).collect::<Vec<_>>());
}

#[test]
fn seeds_that_once_failed_keep_every_promise() {
    let lines = include_str!("failed-seeds.txt").lines();
    let seeds = lines.flat_map(|line| line.split('#').next().unwrap().split_whitespace());
    assert_all_pass(&seeds.map(|seed| seed.parse().unwrap()).collect::<Vec<_>>());
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..4 {
        assert_eq!(run(seed), run(seed));
    }
}
