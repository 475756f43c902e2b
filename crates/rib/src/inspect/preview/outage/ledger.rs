//! Matches the routes that lead to a router with their alternatives.
//!
//! A VPN route's alternative may have another route distinguisher, and so lie in any shard. The
//! ledger keeps those until the whole table is read, with one bit for each audience.

use std::{hash::BuildHasher, net::IpAddr};

use bgp::{Format, Key, with_format};
use hashbrown::HashMap;
use smallvec::SmallVec;

use super::{Audience, Losses, TABLE};
use crate::{family::typed, inspect::by_targets::Targets, secret::SecretHash};

/// Who imports a path, beside its prefix.
#[derive(Clone, Copy, PartialEq, Hash)]
pub(super) enum Importers {
    /// Those of this very key. It stands for a path without route targets.
    Key(u64),
    /// The VRFs with this target, as it is sent.
    Target(u64),
    /// The peers that have asked for this target, which filters see before export policy.
    Membership(u64),
}

/// Equal for keys that differ only in their route distinguishers.
pub(super) fn destination(key: &Key) -> u64 {
    with_format!(key.family(), F => SecretHash.hash_one((key.family(), F::without_rd(&typed::<F>(key)))))
}

#[derive(Default)]
struct Audiences(SmallVec<[u64; 2]>);

impl Audiences {
    fn insert(&mut self, number: usize) {
        self.0.resize(self.0.len().max(number / 64 + 1), 0);
        self.0[number / 64] |= 1 << (number % 64);
    }

    fn has(&self, number: usize) -> bool {
        (self.0.get(number / 64)).is_some_and(|it| it >> (number % 64) & 1 == 1)
    }
}

/// What the drain does to an audience's route. One that lacks an alternative is listed in each case,
/// but only what the drain does can be a reason to refuse it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Effect {
    /// The drained session has no path to the prefix.
    Untouched,
    /// The best path still leads to the router, by another session or by its next hop.
    StaysOnRouter,
    Lowered,
}

/// What some importers have of a route that leads to the router.
struct Need {
    key: Key,
    importers: Importers,
    /// Before export policy.
    targets: Targets,
    of: Audiences,
    /// Those of them for which it is [`Effect::Lowered`].
    lowered_for: Audiences,
    /// The drained session has a path with this key.
    is_touched: bool,
    /// Some audience is sent it while the router is not drained.
    is_in_use: bool,
}

/// What they have of other routes to that destination.
#[derive(Default)]
struct Supply {
    usable: Audiences,
    stale: Audiences,
    /// These have a usable path of their own.
    sources: SmallVec<[IpAddr; 1]>,
}

#[derive(Default)]
pub(super) struct Ledger {
    /// Those of one key are neighbours.
    needs: Vec<Need>,
    supplies: HashMap<(u64, u64), Supply, SecretHash>,
}

fn place(key: &Key, importers: Importers) -> (u64, u64) {
    (destination(key), SecretHash.hash_one(importers))
}

impl Ledger {
    pub(super) fn need(
        &mut self,
        (key, importers, targets): (&Key, Importers, &Targets),
        audience: usize,
        is_in_use: bool,
        effect: Effect,
    ) {
        let mut of_key = self.needs.iter().rev().take_while(|it| it.key == *key);
        let back = of_key.position(|it| it.importers == importers && it.targets == *targets);
        self.needs.extend(back.is_none().then(|| Need {
            key: key.clone(),
            importers,
            targets: targets.clone(),
            of: Audiences::default(),
            lowered_for: Audiences::default(),
            is_touched: false,
            is_in_use,
        }));
        let at = self.needs.len() - 1 - back.unwrap_or(0);
        let need = &mut self.needs[at];
        need.of.insert(audience);
        need.is_in_use |= is_in_use;
        need.is_touched |= effect != Effect::Untouched;
        if effect == Effect::Lowered {
            need.lowered_for.insert(audience);
        }
    }

    fn supply(&mut self, key: &Key, importers: Importers) -> &mut Supply {
        self.supplies.entry(place(key, importers)).or_default()
    }

    pub(super) fn offer_usable(&mut self, key: &Key, importers: Importers, audience: usize) {
        self.supply(key, importers).usable.insert(audience);
    }

    pub(super) fn offer_stale(&mut self, key: &Key, importers: Importers, audience: usize) {
        self.supply(key, importers).stale.insert(audience);
    }

    pub(super) fn offer_to_source(&mut self, key: &Key, importers: Importers, source: IpAddr) {
        self.supply(key, importers).sources.push(source);
    }

    /// Judges one key. Returns false, and forgets all, if none is left.
    pub(super) fn settle_one(&mut self, audiences: &[Audience], losses: &mut Losses) -> bool {
        let Some(key) = self.needs.last().map(|it| it.key.clone()) else {
            self.supplies.clear();
            return false;
        };
        guard::progress();
        let count = self
            .needs
            .iter()
            .rev()
            .take_while(|it| it.key == key)
            .count();
        let (first, nothing) = (self.needs.len() - count, Supply::default());
        let supply =
            |it: &Need| (self.supplies.get(&place(&key, it.importers))).unwrap_or(&nothing);
        let needs = Vec::from_iter(self.needs[first..].iter().map(|it| (it, supply(it))));
        let is_sole =
            (needs.iter()).any(|(it, supply)| it.of.has(TABLE) && !supply.usable.has(TABLE));
        let (mut is_listed, mut withheld_from) = (is_sole, None);
        for (need, supply) in needs {
            for (number, audience) in audiences.iter().enumerate().filter(|it| need.of.has(it.0)) {
                if need.is_in_use && supply.stale.has(number) {
                    is_listed = true;
                    (losses.moved_to_stale).extend(need.is_touched.then(|| key.clone()));
                }
                if !is_sole && withheld_from.is_none() && !supply.usable.has(number) {
                    let mut takers = audience.takers(need.importers, &need.targets);
                    let lacking = takers.find(|it| !supply.sources.contains(it));
                    is_listed |= lacking.is_some();
                    withheld_from = lacking.filter(|_| need.lowered_for.has(number));
                }
            }
        }
        losses
            .withheld
            .extend(withheld_from.map(|peer| (key.clone(), peer)));
        if is_listed {
            losses.routes.insert(key);
        }
        self.needs.truncate(first);
        true
    }
}
