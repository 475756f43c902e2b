//! Update groups that take their steps together are sent what each would be by itself, and for less work.

use config::{LocationId, Role};
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};

use super::{bench::*, spread::spread, wire};
use crate::{BatchWriter, Exporter, Pace};

const GROUPS: [&str; 9] = [
    "",
    "location = 'east'",
    "add_path.send = 2",
    "add_path.send = 2, location = 'east'",
    "add_path.send = 2, export = 'most'",
    "terms { match.med = 0, then.action = 'reject' }",
    "terms { match.prefix = ['10.0.0.0/22 ge 24 le 24'], match.med = 1, then.action = 'reject' }",
    "terms { then.med = 5 }",
    "terms { match.med = 1, then.action = 'reject' }, { then.add_community = ['1:1'] }",
];

fn peers() -> Vec<Peer> {
    let peer = |(number, keys): (u8, &str)| match keys.contains("add_path") {
        true => Peer::new(number).with_ids(),
        false => Peer::new(number),
    };
    (0..).zip(GROUPS).map(peer).collect()
}

/// A few neighbouring routes get one to three paths, of which some come from the peers and a few fit no message.
fn change_some(bench: &mut Bench, rng: &mut StdRng) {
    let (first, mut ids) = (rng.random_range(0..40), [1, 2, 3]);
    let names = (first..first + rng.random_range(1..4)).map(prefix);
    if rng.random_ratio(1, 12) {
        return bench.withdraw(names);
    }
    ids.shuffle(rng);
    let paths = Vec::from_iter(ids[..rng.random_range(1..=3)].iter().map(|&id| {
        let source = rng.random_range(0..2 * GROUPS.len());
        let mut path = path(source as u8, first / 4, *[0, 1, 2, 77].choose(rng).unwrap());
        if rng.random_ratio(1, 60) {
            path.attrs.communities.extend(1..=1020);
        }
        (path.id, path.role) = (id, [Role::Client, Role::Ebgp][source / GROUPS.len()]);
        path
    }));
    let (mut batch, mut east) = (BatchWriter::default(), Vec::from_iter(0..paths.len()));
    east.shuffle(rng);
    let elsewhere = [(LocationId::named("east"), &east[..])];
    names.for_each(|name| wire::announce(&mut batch, (name, bench.version), &paths, &elsewhere));
    bench.apply(batch);
}

#[test]
fn groups_that_share_steps_hold_what_each_would_by_itself() {
    for seed in 0..60 {
        let (rng, mut bench) = (
            &mut StdRng::seed_from_u64(seed),
            Bench::new(config("", &GROUPS)),
        );
        let (mut together, mut apart, mut other) = (peers(), peers(), Exporter::default());
        _ = (seed % 2 == 0).then(|| spread(&mut bench));
        for _ in 0..40 {
            (0..rng.random_range(1..12)).for_each(|_| change_some(&mut bench, rng));
            if rng.random_ratio(1, 4) {
                bench.confirm();
            }
            assert!(bench.settle(&mut Vec::from_iter(&mut together)));
            std::mem::swap(&mut bench.exporter, &mut other);
            apart.iter_mut().for_each(|peer| _ = bench.drain(peer));
            std::mem::swap(&mut bench.exporter, &mut other);
            let agree = (together.iter().zip(&apart)).all(|(a, b)| a.routes == b.routes);
            assert!(agree, "seed {seed}");
        }
    }
}

#[test]
fn a_route_that_flaps_costs_no_more_for_its_fallbacks_unless_some_peer_is_due_one() {
    let work_bytes = |levels: u32, role| {
        let (mut bench, mut peers) = (Bench::new(config("", &GROUPS)), peers());
        for med in 10..=10 + levels {
            assert!(bench.settle(&mut Vec::from_iter(&mut peers)));
            let mut paths = vec![path(SOURCE, 0, med), path(SOURCE, 0, 9)];
            (paths[0].role, paths[1].role, paths[1].id) = (role, role, 2);
            bench.decide_ranked([(prefix(0), paths)]);
        }
        bench.round(&mut Vec::from_iter(&mut peers), Pace::AT_ONCE);
        assert_eq!(peers[0].med(prefix(0)), Some(10 + levels));
        bench.exporter.spent_bytes()
    };
    let [few, many] = [2, 12].map(|levels| work_bytes(levels, Role::Ebgp));
    assert_eq!(few, many);
    assert!(work_bytes(12, Role::Client) > many);
}
