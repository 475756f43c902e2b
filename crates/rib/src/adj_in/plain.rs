//! Routes by key, for a session without ADD-PATH.
//!
//! Most payloads are one label, and take a fifth of the room that the longest needs. The others have a map of their own.

use crate::{family::TableFormat, key_map::KeyMap, pool::PoolId};

/// What is held under one key and path id.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Held<P> {
    pub(super) set: PoolId,
    pub(super) payload: P,
    /// When either last changed, in seconds since 1970.
    pub(super) time_s: u32,
}

impl<P> Held<P> {
    #[inline]
    fn with<Q>(self, payload: Q) -> Held<Q> {
        let Held { set, time_s, .. } = self;
        Held {
            set,
            payload,
            time_s,
        }
    }
}

/// No key is in both maps.
#[derive(Default)]
pub(super) struct Plain<F: TableFormat> {
    short: KeyMap<F, Held<F::PackedPayload>>,
    long: Option<Box<KeyMap<F, Held<F::Payload>>>>,
}

impl<F: TableFormat> Plain<F> {
    #[inline]
    fn unpack(held: Held<F::PackedPayload>) -> Held<F::Payload> {
        held.with(F::unpack_payload(held.payload))
    }

    #[inline]
    pub(super) fn get(&self, key: &F::Key) -> Option<Held<F::Payload>> {
        let short = self.short.get(key).copied().map(Self::unpack);
        short.or_else(|| self.long.as_ref()?.get(key).copied())
    }

    /// Prefetches a key's likely entries, and returns the attribute set of one.
    #[inline]
    pub(super) fn prefetch(&self, key: &F::Key) -> Option<&PoolId> {
        let short = self.short.prefetch(key).map(|it| &it.set);
        short.or_else(|| Some(&self.long.as_ref()?.prefetch(key)?.set))
    }

    /// Returns what the key had.
    #[inline(always)]
    pub(super) fn insert(
        &mut self,
        key: &F::Key,
        held: Held<F::Payload>,
    ) -> Option<Held<F::Payload>> {
        match F::pack_payload(held.payload) {
            Some(packed) => (self.short.insert(key, held.with(packed)).map(Self::unpack))
                .or_else(|| self.long.as_mut()?.remove(key)),
            None => (self.long.get_or_insert_default().insert(key, held))
                .or_else(|| self.short.remove(key).map(Self::unpack)),
        }
    }

    #[inline]
    pub(super) fn remove(&mut self, key: &F::Key) -> Option<Held<F::Payload>> {
        let short = self.short.remove(key).map(Self::unpack);
        short.or_else(|| self.long.as_mut()?.remove(key))
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (F::Key, Held<F::Payload>)> {
        let short = (self.short.iter()).map(|(key, &held)| (key, Self::unpack(held)));
        let long = self.long.iter().flat_map(|it| it.iter());
        short.chain(long.map(|(key, &held)| (key, held)))
    }

    pub(super) fn len(&self) -> usize {
        self.short.len() + self.long.as_ref().map_or(0, |it| it.len())
    }

    pub(super) fn bytes(&self) -> usize {
        let long = self.long.as_deref();
        self.short.bytes() + long.map_or(0, |it| size_of_val(it) + it.bytes())
    }
}

#[test]
fn a_route_is_held_once_whatever_the_lengths_of_its_payloads() {
    use bgp::{Family, Opaque, OpaqueKey, OpaquePayload};
    use rand::{Rng, SeedableRng, rngs::StdRng};

    let (mut plain, mut model) = (
        Plain::<Opaque>::default(),
        std::collections::BTreeMap::new(),
    );
    let set = crate::pool::Pool::<()>::default().intern(0, b"", (), 0);
    let rng = &mut StdRng::seed_from_u64(1);
    for time_s in 0..5000 {
        let number: u8 = rng.random_range(0..60);
        let key =
            OpaqueKey::new(Family::Evpn, &[number; 40][..1 + usize::from(number) % 40]).unwrap();
        let bytes: [u8; 19] = rng.random();
        let payload =
            OpaquePayload::new(&bytes[..[0, 1, 3, 4, 19][rng.random_range(0..5)]]).unwrap();
        let held = Held {
            set,
            payload,
            time_s,
        };
        match rng.random_bool(0.8) {
            true => assert_eq!(plain.insert(&key, held), model.insert(key.clone(), held)),
            false => assert_eq!(plain.remove(&key), model.remove(&key)),
        }
        assert_eq!(plain.get(&key), model.get(&key).copied());
        assert_eq!(plain.len(), model.len());
        assert_eq!(std::collections::BTreeMap::from_iter(plain.iter()), model);
    }
}
