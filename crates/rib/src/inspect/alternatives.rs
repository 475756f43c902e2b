//! Which routes still lead to a drained peer, for lack of an alternative.

use std::{collections::BTreeSet, hash::BuildHasher, net::IpAddr};

use bgp::{Format, Key, with_format};
use config::LocationId;
use hashbrown::HashMap;

use super::{Excerpt, Row};
use crate::{family::typed, secret::SecretHash, target_filter::targets_of};

/// It is shown the Loc-RIB once, and again if some of its routes have a route distinguisher.
pub struct SoleRoutes {
    drained: BTreeSet<IpAddr>,
    /// The routes whose best paths are from drained peers, by their keys without the route distinguisher.
    /// Each has the route targets that no alternative has been seen for.
    routes: HashMap<u64, Vec<(Key, Vec<u64>)>, SecretHash>,
    has_vpn_routes: bool,
}

fn without_rd(key: &Key) -> u64 {
    with_format!(key.family(), F => SecretHash.hash_one((key.family(), F::without_rd(&typed::<F>(key)))))
}

impl SoleRoutes {
    /// A path from any of the `drained` peers is no alternative.
    pub fn new(drained: BTreeSet<IpAddr>) -> SoleRoutes {
        SoleRoutes {
            drained,
            routes: HashMap::default(),
            has_vpn_routes: false,
        }
    }

    /// Calls `each` with the rows whose best paths are from drained peers, or with the others, and their targets.
    fn each_row(
        drained: &BTreeSet<IpAddr>,
        (excerpt, are_drained): (&Excerpt, bool),
        mut each: impl FnMut(&Row, &[u64]),
    ) {
        let mut of_sets = vec![None; excerpt.set_count()];
        for row in &excerpt.rows {
            let targets = of_sets[row.set as usize].get_or_insert_with(|| {
                let decided = excerpt.decided(row);
                let (best, _) = decided.ranking((LocationId::OWN, 1)).into_iter().next()?;
                (drained.contains(&best.source) == are_drained)
                    .then(|| Vec::from_iter(targets_of(best.attrs)))
            });
            if let Some(targets) = targets {
                each(row, targets);
            }
        }
    }

    /// Takes in a part of the Loc-RIB, for the first time.
    pub fn collect(&mut self, excerpt: &Excerpt) {
        Self::each_row(
            &self.drained,
            (excerpt, true),
            |Row { key, .. }, targets| {
                self.has_vpn_routes |= key.family().has_rd();
                let alike = self.routes.entry(without_rd(key)).or_default();
                alike.push((key.clone(), targets.to_vec()));
            },
        );
    }

    /// Whether [`SoleRoutes::strike_out`] can find anything.
    pub fn has_vpn_routes(&self) -> bool {
        self.has_vpn_routes
    }

    /// Drops the routes whose importers can all use one under another route distinguisher.
    pub fn strike_out(&mut self, excerpt: &Excerpt) {
        Self::each_row(
            &self.drained,
            (excerpt, false),
            |Row { key, .. }, offered| {
                if key.family().has_rd()
                    && let Some(alike) = self.routes.get_mut(&without_rd(key))
                {
                    alike.retain_mut(|(_, lacking)| {
                        let had_some = !lacking.is_empty();
                        lacking.retain(|target| !offered.contains(target));
                        !(had_some && lacking.is_empty())
                    });
                }
            },
        );
    }

    /// The routes that are left.
    pub fn finish(self) -> BTreeSet<Key> {
        let all = self.routes.into_values().flatten();
        all.map(|(key, _)| key).collect()
    }
}
