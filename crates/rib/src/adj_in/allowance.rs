//! How much one peer may make the cluster hold (I9).
//!
//! Counting its routes is not enough. Each may have 64 KB of attributes, and all may be aimed at one
//! shard, which is read and copied in one step. The other limits follow from `max_prefixes`, and
//! are far from anything that a real table of that size needs.

use super::{AdjIn, Routes};
use crate::{Weight, tables::each_table};

/// What its distinct attribute sets may take. A real table has ten bytes for each prefix.
fn most_set_bytes(max_prefixes: usize) -> usize {
    (64 << 20) + 128 * max_prefixes
}

/// What its routes in one shard may take. A full table has about 400 KB in each.
fn most_shard_bytes(max_prefixes: usize) -> usize {
    (16 << 20) + 2 * max_prefixes
}

/// Its routes with the dead ones that have yet to be purged. Input is kept waiting well before this, so
/// it takes several whole tables that are sent and ended at once.
fn most_with_dead(max_prefixes: usize) -> usize {
    4096 + 4 * max_prefixes
}

impl Routes {
    /// Measuring reads every part, so it is done again only once many routes have come or gone.
    fn parts_bytes(&self) -> usize {
        let ((turnover, bytes), totals) = (self.measured.get(), &self.totals);
        if bytes > 0 && totals.turnover - turnover <= 16 + totals.len / 32 {
            return bytes;
        }
        let parts = each_table!(&self.parts, parts => parts.bytes());
        let bytes = size_of::<Routes>() + parts.iter().sum::<usize>();
        self.measured.set((totals.turnover, bytes));
        bytes
    }

    fn heaviest_shard_bytes(&self) -> usize {
        self.totals.shard_bytes.iter().copied().max().unwrap_or(0)
    }
}

impl AdjIn {
    /// The memory that it takes.
    pub fn weight(&self) -> Weight {
        self.routes.as_ref().map_or_else(Weight::default, |routes| {
            routes.totals.sets.weight() + Weight::ordinary(routes.parts_bytes())
        })
    }

    /// The most paths that it has ever had to one route.
    pub fn peak_paths(&self) -> usize {
        self.routes.as_ref().map_or(0, |it| it.totals.peak_paths)
    }

    /// The most routes that it has in one shard of one family.
    pub fn most_in_a_shard(&self) -> usize {
        let each = |it: &Routes| each_table!(&it.parts, parts => parts.most_in_a_shard());
        self.routes
            .iter()
            .flat_map(|it| each(it))
            .max()
            .unwrap_or(0)
    }

    /// The lowest `max_prefixes` under which it is past no limit.
    pub fn least_max_prefixes(&self) -> usize {
        let Some(routes) = &self.routes else {
            return 0;
        };
        let needed = |bytes: usize, most: fn(usize) -> usize| {
            bytes.saturating_sub(most(0)).div_ceil(most(1) - most(0))
        };
        let for_sets = needed(routes.totals.sets.total_bytes(), most_set_bytes);
        let for_shards = needed(routes.heaviest_shard_bytes(), most_shard_bytes);
        let for_dead = needed(routes.totals.len, most_with_dead);
        self.live_len().max(for_dead).max(for_sets).max(for_shards)
    }

    /// Whether it is past the limits on the number of its routes.
    pub fn has_too_many(&self, max_prefixes: usize) -> bool {
        self.live_len() > max_prefixes || self.len() > most_with_dead(max_prefixes)
    }

    /// Whether it is past a limit. All families count together, and stale routes until they are discounted.
    pub fn is_past_limits(&self, max_prefixes: usize) -> bool {
        let Some(routes) = &self.routes else {
            return false;
        };
        let (totals, most) = (&routes.totals, most_shard_bytes(max_prefixes));
        self.has_too_many(max_prefixes)
            || totals.sets.total_bytes() > most_set_bytes(max_prefixes)
            || totals.crowded_keys > 0
            || totals.peak_shard_bytes > most && routes.heaviest_shard_bytes() > most
    }
}

#[cfg(test)]
mod tests {
    use bgp::{Family, Nlri, Prefix, RouteBuffer};

    use super::{super::part::MOST_PATH_IDS, *};
    use crate::test_names as names;

    fn announce(routes: &mut AdjIn, attrs: &[u8], nlri: Nlri) {
        routes.announce(
            attrs,
            RouteBuffer::from(&[nlri][..]).routes().unwrap(),
            |_, _| {},
        );
    }

    fn withdraw(routes: &mut AdjIn, nlri: Nlri) -> bool {
        let before = routes.len();
        routes.withdraw(RouteBuffer::from(&[nlri][..]).routes().unwrap(), |_, _| {});
        routes.len() < before
    }

    #[test]
    fn the_routes_of_all_families_count_towards_one_limit() {
        let (mut routes, plain) = (AdjIn::default(), "10.0.0.0/24".parse().unwrap());
        for name in [plain, names::vpn(1, plain), names::vpn(2, plain)] {
            assert!(!routes.is_past_limits(2));
            let list = names::list(name.into(), 16);
            routes.announce(b"attributes", list.routes().unwrap(), |_, _| {});
        }
        assert!(routes.is_past_limits(2));
    }

    /// A /48 in the given one of many /32s.
    fn route(block: u128, number: u128) -> Nlri {
        let bits = (0x2001_0000 + block) << 96 | number << 80;
        Prefix::from_bits(Family::Ipv6, bits, 48).unwrap().into()
    }

    /// Announces a route with 60 KB of attributes of its own. Returns whether that was too much.
    fn announce_huge(routes: &mut AdjIn, nlri: Nlri, mark: u128) -> bool {
        let mut attrs = vec![0; 60_000];
        attrs[..16].copy_from_slice(&mark.to_be_bytes());
        announce(routes, &attrs, nlri);
        let is_past = routes.is_past_limits(10_000);
        assert_eq!(is_past, routes.least_max_prefixes() > 10_000);
        is_past
    }

    #[test]
    fn huge_attribute_sets_reach_a_limit_long_before_max_prefixes() {
        let mut routes = AdjIn::default();
        let last = (0..10_000).find(|&n| announce_huge(&mut routes, route(n, 0), n));
        assert_eq!(last, Some(most_set_bytes(10_000) as u128 / 60_000));
    }

    #[test]
    fn routes_that_are_aimed_at_one_shard_reach_it_sooner() {
        let mut routes = AdjIn::default();
        let last = (0..10_000).find(|&n| announce_huge(&mut routes, route(0, n), n));
        assert_eq!(last, Some(most_shard_bytes(10_000) as u128 / 60_032));
    }

    #[test]
    fn path_id_zero_counts_like_any_other() {
        for place_of_zero in [0, MOST_PATH_IDS] {
            let mut ids = Vec::from_iter(0..=MOST_PATH_IDS as u32);
            ids.rotate_right(place_of_zero);
            let (mut routes, prefix) = (AdjIn::default(), route(0, 0).prefix);
            let last = ids.into_iter().position(|path_id| {
                announce(&mut routes, &[0], Nlri { prefix, path_id });
                routes.is_past_limits(10_000)
            });
            assert_eq!(last, Some(MOST_PATH_IDS));
            assert!(
                withdraw(&mut routes, Nlri { prefix, path_id: 7 })
                    && !routes.is_past_limits(10_000)
            );
        }
    }

    #[test]
    fn it_knows_its_fullest_route_and_its_fullest_shard() {
        let mut routes = AdjIn::default();
        for (shard, number, paths) in [(0, 0, 3), (0, 1, 12), (1, 0, 9)] {
            let prefix = route(shard, number).prefix;
            (0..paths).for_each(|path_id| announce(&mut routes, &[0], Nlri { prefix, path_id }));
        }
        assert_eq!((routes.peak_paths(), routes.most_in_a_shard()), (12, 15));
    }

    #[test]
    fn routes_that_were_replaced_or_withdrawn_weigh_nothing() {
        let mut routes = AdjIn::default();
        for n in 0..2000 {
            assert!(!announce_huge(&mut routes, route(0, 0), n));
            assert!(!announce_huge(&mut routes, route(0, 1), n));
            assert!(withdraw(&mut routes, route(0, 1)));
        }
    }
}
