//! A peer that crafts attribute sets with one hash.

use xxhash_rust::xxh3::xxh3_64;

use super::*;
use crate::Decision;

/// Without a key, XXH3 multiplies by zero if bytes 48 to 56 of a path are these, and so ignores the
/// next eight.
const BLINDING: [u8; 8] = [0xb8, 0x08, 0x46, 0x74, 0xf7, 0x43, 0x24, 0x8e];
/// Where the AS numbers begin in a path from an IPv4 peer.
const AS_NUMBERS_AT: usize = 24;

fn crafted(mark: u8) -> Attributes {
    let mut bytes = [1; 128];
    bytes[48 - AS_NUMBERS_AT..][..8].copy_from_slice(&BLINDING);
    bytes[56 - AS_NUMBERS_AT] = mark;
    let numbers = bytes.as_chunks().0.iter().copied().map(u32::from_be_bytes);
    through(&Vec::from_iter(numbers))
}

fn unkeyed_hash(decision: Decision<'_>) -> u64 {
    xxh3_64(decision.around_version()[1])
}

#[test]
fn a_route_replaces_one_that_was_made_to_collide_with_it() {
    let (mut owner, from) = (Owner::new(), source(Role::Ebgp, 1));
    let [first, second] = ["20.0.0.0/24", "20.0.1.0/24"].map(prefix);
    owner.send(&from, first, Some(&crafted(1)));
    owner.send(&from, second, Some(&crafted(2)));
    owner.settle();
    let hash = |to| unkeyed_hash(owner.table.get(to).unwrap());
    assert_eq!(hash(first), hash(second), "the test's sets do not collide");

    owner.send(&from, first, Some(&crafted(2)));
    owner.settle();
    assert_eq!(owner.best(first).unwrap().1.as_path, crafted(2).as_path);
}

#[test]
fn the_hash_of_a_decision_depends_on_the_secret() {
    for more in ["", "[group.two]\nrole = 'client'\nadd_path.send = 2"] {
        let hash = |secret| {
            let (mut owner, to) = (Owner::with_secret(more, secret), prefix("20.0.0.0/24"));
            for host in [1, 2] {
                owner.send(&source(Role::Client, host), to, Some(&through(&[1])));
            }
            owner.settle();
            owner.table.get(to).unwrap().hash()
        };
        assert_eq!(hash(1), hash(1));
        assert_ne!(hash(1), hash(2));
    }
}
