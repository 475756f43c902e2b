//! The hash for keys that peers choose.
//!
//! With a hash that anybody can compute, a peer can announce prefixes that all collide. A megabyte
//! of those stalls the session's owner, and then each standby that takes its place. So the program
//! sets a secret. Without one the hash is fixed, which lets a simulated run repeat exactly.

use std::{hash::BuildHasher, sync::OnceLock};

use foldhash::{
    SharedSeed,
    fast::{FoldHasher, SeedableRandomState},
};

static CHOSEN: OnceLock<SeedableRandomState> = OnceLock::new();

/// Makes this process's tables hash with `secret`. It must come before any table is used.
pub fn set_hash_secret(secret: u64) {
    let chosen = CHOSEN.set(with_secret(secret));
    chosen.expect("the secret is set once, and first");
}

fn with_secret(secret: u64) -> SeedableRandomState {
    SeedableRandomState::with_seed(secret, Box::leak(Box::new(SharedSeed::from_u64(secret))))
}

#[derive(Clone, Copy, Default)]
pub(crate) struct SecretHash;

impl BuildHasher for SecretHash {
    type Hasher = FoldHasher<'static>;

    #[inline]
    fn build_hasher(&self) -> FoldHasher<'static> {
        CHOSEN
            .get_or_init(SeedableRandomState::fixed)
            .build_hasher()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use bgp::{Family, Prefix};

    use super::*;

    #[test]
    fn prefixes_that_collide_without_a_secret_do_not_with_one() {
        let block: Prefix = "82e:fa98:ec4e:6c89::/64".parse().unwrap();
        let distinct = |state: SeedableRandomState| {
            let host = |n| Prefix::from_bits(Family::Ipv6, block.bits() | n, 128).unwrap();
            BTreeSet::from_iter((0..1000).map(|n| state.hash_one(host(n)))).len()
        };
        assert_eq!(distinct(SeedableRandomState::fixed()), 1);
        assert_eq!(distinct(with_secret(7)), 1000);
    }
}
