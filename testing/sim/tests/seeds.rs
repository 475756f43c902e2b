//! The seeds that every change must pass.

use std::ops::Range;

use clap::ValueEnum;
use stratus_sim::{Feature, LONG_SEEDS, processors, run, run_all};

const SEEDS: Range<u64> = 0..2300;
/// Each takes twice as long.
const FIRST_LONG_SEEDS: Range<u64> = LONG_SEEDS..LONG_SEEDS + 48;

fn assert_all_pass(seeds: &[u64]) {
    let runs = run_all(seeds, processors(), |_| {});
    let failed = runs.iter().filter(|run| run.violation.is_some());
    let failed: Vec<String> = failed.map(ToString::to_string).collect();
    assert!(failed.is_empty(), "{}", failed.join("\n"));
}

#[test]
fn the_first_seeds_keep_every_promise() {
    assert_all_pass(&SEEDS.collect::<Vec<_>>());
}

#[test]
fn the_first_long_seeds_keep_every_promise() {
    for feature in Feature::value_variants() {
        let count = FIRST_LONG_SEEDS.filter(|&it| feature.is_in(it)).count();
        let is_tried =
            count >= 5 || SEEDS.contains(&feature.first_seed()) || *feature == Feature::Ao;
        assert!(is_tried, "only {count} seeds have {feature:?}");
    }
    assert_all_pass(&FIRST_LONG_SEEDS.collect::<Vec<_>>());
}

#[test]
fn the_first_seeds_that_change_keys_keep_every_promise() {
    let seeds = (Feature::Keys.first_seed()..).filter(|&it| Feature::Keys.is_in(it));
    assert_all_pass(&seeds.take(12).collect::<Vec<_>>());
}

#[test]
fn the_first_seeds_with_tcp_ao_keep_every_promise() {
    let seeds = (Feature::Ao.first_seed()..).filter(|&it| Feature::Ao.is_in(it));
    assert_all_pass(&seeds.take(4).collect::<Vec<_>>());
}

#[test]
fn every_feature_is_tried_with_and_without_every_other() {
    let mut features = Feature::value_variants().to_vec();
    features.retain(|it| SEEDS.contains(&it.first_seed()));
    for (&one, &other) in (features.iter()).flat_map(|a| features.iter().map(move |b| (a, b))) {
        let with_one = || SEEDS.filter(|&seed| one.is_in(seed));
        let both = with_one().filter(|&seed| other.is_in(seed)).count();
        let alone = with_one().count() - both;
        assert!(
            one == other || both.min(alone) >= 20,
            "{one:?} meets {other:?} {both} times, and misses it {alone} times"
        );
    }
}

#[test]
fn seeds_that_once_failed_keep_every_promise() {
    let lines = include_str!("failed-seeds.txt").lines();
    let seeds = lines.flat_map(|line| line.split('#').next().unwrap().split_whitespace());
    assert_all_pass(&seeds.map(|seed| seed.parse().unwrap()).collect::<Vec<_>>());
}

#[test]
fn a_seed_replays_exactly() {
    for seed in (0..4).chain([LONG_SEEDS + 2]) {
        assert_eq!(run(seed), run(seed));
    }
}

/// Bug 1710.
#[test]
fn a_former_owner_with_an_old_map_is_silent_after_a_lease() {
    assert_all_pass(&[641000300]);
}
