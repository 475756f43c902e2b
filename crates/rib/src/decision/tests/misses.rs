//! Import that remembers what paths have missed, against import that remembers nothing.

use bgp::{Origin, Segment, SegmentKind};
use config::{Destination, Misses};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;
use crate::import::{Buffers, Import};

const SEEDS: u64 = 6;
const PREFIXES: [&str; 3] = ["16.0.0.0/8", "17.0.0.0/8", "2001:db8::/32"];
const EXPRESSIONS: [&str; 9] = [
    "_1_",
    "_2$",
    "^65000_",
    "^65000 65000 ",
    "^64500 [0-9]+$",
    "[{]",
    "^[^{]*$",
    "1,2",
    "^64500 1 2",
];
const CONDITIONS: [&str; 8] = [
    "prefix = ['16.0.0.0/8']",
    "family = ['ipv6']",
    "peer = ['10.0.2.7']",
    "origin = 'igp'",
    "community = ['1:1']",
    "next_hop = ['10.9.9.9']",
    "attribute = [4]",
    "attribute_longer_than = 14",
];
const ACTIONS: [&str; 8] = [
    "action = 'accept'",
    "action = 'reject'",
    "prepend = 1",
    "prepend = 2",
    "add_community = ['1:1']",
    "remove_community = ['1:*']",
    "remove_attribute = [4]",
    "next_hop = '10.9.9.9'",
];

/// A term that some routes match, and which leaves its own mark on them.
fn telling_term(rng: &mut StdRng) -> String {
    let count = rng.random_range(0..3);
    let mut conditions = Vec::from_iter(
        CONDITIONS
            .choose_multiple(rng, count)
            .map(|it| it.to_string()),
    );
    if count == 0 || rng.random_bool(0.8) {
        conditions.push(format!("as_path = '{}'", EXPRESSIONS.choose(rng).unwrap()));
    }
    let (conditions, mut then) = (
        conditions.join(", "),
        ACTIONS.choose(rng).unwrap().to_string(),
    );
    if !then.contains("reject") {
        then += &format!(", local_pref = {}", rng.random::<u16>());
    }
    format!("{{ match = {{ {conditions} }}, then = {{ {then} }} }},")
}

/// Long runs of terms that miss. The index rules out some, and others match after a prepend.
fn terms(rng: &mut StdRng) -> Vec<String> {
    let mut terms = Vec::new();
    for _ in 0..3 {
        for _ in 0..rng.random_range(70..120) {
            let (number, own) = (terms.len() + 10, "x".repeat(terms.len() + 1));
            let expression = match rng.random_range(0..100) {
                0 => "^[0-9]+ [0-9]{5} ".into(),
                1..15 => format!("_{number}_"),
                _ => format!("^{own}$"),
            };
            terms.push(format!(
                "{{ match.as_path = '{expression}', then.med = {number} }},"
            ));
        }
        terms.extend((0..rng.random_range(1..4)).map(|_| telling_term(rng)));
    }
    terms
}

/// Paths that differ only in the kinds or the bounds of their segments, and some long ones.
fn paths() -> Vec<AsPath> {
    use SegmentKind::{Sequence, Set};
    let path = |segments: &[(SegmentKind, &[u32])]| AsPath {
        segments: Vec::from_iter(segments.iter().map(|&(kind, asns)| Segment {
            kind,
            asns: asns.into(),
        })),
    };
    vec![
        path(&[]),
        path(&[(Sequence, &[64500, 1])]),
        path(&[(Sequence, &[64500, 40])]),
        path(&[(Sequence, &[64500, 1, 2])]),
        path(&[(Set, &[64500, 1, 2])]),
        path(&[(Sequence, &[64500]), (Sequence, &[1, 2])]),
        path(&[(Sequence, &[64500]), (Set, &[1, 2])]),
        path(&[(Sequence, &[64500]), (Set, &[1]), (Set, &[2])]),
        path(&[(Sequence, &[3; 200]), (Sequence, &[150, 2])]),
    ]
}

#[test]
fn what_import_remembers_of_paths_changes_no_result() {
    let (paths, mut skips) = (paths(), 0);
    for seed in 0..SEEDS {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut terms = terms(rng);
        // Each version differs from the one before it by a term, and one group has a filter.
        let versions = [(); 3].map(|()| {
            terms.insert(rng.random_range(0..terms.len()), telling_term(rng));
            config(&format!(
                "[[peer]]\naddress = '10.0.2.7'\ngroup = 'a'
                [[peer]]\naddress = '10.0.2.8'\ngroup = 'b'
                [[peer]]\naddress = '10.0.2.9'\ngroup = 'a'
                [group.a]\nrole = 'ebgp'\nimport = 'own'\nenforce_first_as = false
                [group.b]\nrole = 'ebgp'\nimport = 'own'
                [policy.own]\ndefault = 'accept'\nterm = [{}]",
                terms.concat()
            ))
        });
        let mut warm = Buffers::new(seed);
        for step in 0..600 {
            let from = source(Role::Ebgp, rng.random_range(7..10));
            let import = Import::of(&from, versions.choose(rng).unwrap()).unwrap();
            let to = Destination::from(prefix(PREFIXES.choose(rng).unwrap()));
            let attrs = Attributes {
                as_path: paths.choose(rng).unwrap().clone(),
                origin: *[Origin::Igp, Origin::Incomplete].choose(rng).unwrap(),
                med: rng.random_bool(0.5).then_some(1),
                communities: vec![1 << 16 | rng.random_range(0..2)],
                ..through(&[])
            };
            let bytes = attrs.to_bytes();
            skips +=
                usize::from(warm.misses.of(import.policy, &attrs.as_path) != Misses::default());
            // A feed may leave a set after any slice.
            for _ in 0..rng.random_range(0..4) {
                import.match_ahead(&bytes, &mut warm);
            }
            let result = |buffers: &mut Buffers| {
                let imported = import.run((to, &Default::default()), &bytes, buffers)?;
                Some(imported.decision.best().unwrap().attrs.to_vec())
            };
            let expected = result(&mut Buffers::new(seed));
            assert_eq!(result(&mut warm), expected, "seed {seed}, step {step}");
            let is_whole = rng.random_bool(0.8);
            if let Some((name, _)) = warm.misses.find(import.policy, &attrs.as_path)
                && !is_whole
            {
                // What is torn can be the misses of another path.
                let other = warm.misses.of(import.policy, paths.choose(rng).unwrap());
                warm.misses.note(name, other);
            }
            warm.misses.keep_if(is_whole);
        }
    }
    assert!(skips > 200 * SEEDS as usize, "{skips}");
}
