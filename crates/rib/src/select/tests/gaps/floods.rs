//! Runs in which the routes of some sources are postponed, and so are often decided after their proof.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;

pub(super) fn mix_in(steps: Vec<Step>, seed: u64) -> Vec<Step> {
    let mut rng = StdRng::seed_from_u64(seed);
    let ways = [
        Floods::Decided,
        Floods::Proven,
        Floods::Paced,
        Floods::Gathered,
        Floods::Gathered,
    ];
    let mixed = steps.into_iter().flat_map(|step| {
        let flood = Flood(
            rng.random::<u8>() | rng.random::<u8>(),
            *ways.choose(&mut rng).unwrap(),
        );
        [Some(step), rng.random_bool(0.1).then_some(flood)]
    });
    mixed.flatten().collect()
}

#[test]
fn postponed_routes_leave_no_gap() {
    for has_faults in [false, true] {
        let kind = Kind {
            has_floods: true,
            has_faults,
            has_standby: has_faults,
            has_markers: has_faults,
            has_path_ids: has_faults,
            ..Kind::default()
        };
        search(3000, kind);
    }
}
