//! How many routes a drain can make a peer announce.
//!
//! A router hides its own path while ours is better. Once ours has a LOCAL_PREF of 0, it announces
//! its own. Nothing shows beforehand whether it has one, so each such route counts.

use std::{collections::BTreeMap, net::IpAddr};

use bgp::Family;

use crate::{
    TargetFilter,
    inspect::by_targets::{ByTargets, Targets},
};

/// A number of routes in each family.
pub type Backups = BTreeMap<Family, u64>;

/// The routes of one audience whose LOCAL_PREF falls.
#[derive(Default)]
pub(super) struct Lowered {
    for_all: Backups,
    by_targets: ByTargets<Backups>,
    /// Those that a peer announces already.
    announced: BTreeMap<IpAddr, Backups>,
}

impl Lowered {
    /// `targets` are given if filters apply.
    pub(super) fn add(
        &mut self,
        (family, targets): (Family, Option<Targets>),
        announcers: impl Iterator<Item = IpAddr>,
    ) {
        let sum = match targets {
            Some(targets) => self.by_targets.of(targets),
            None => &mut self.for_all,
        };
        *sum.entry(family).or_default() += 1;
        for peer in announcers {
            *self
                .announced
                .entry(peer)
                .or_default()
                .entry(family)
                .or_default() += 1;
        }
    }

    pub(super) fn of(&self, peer: IpAddr, filter: Option<&TargetFilter>) -> Backups {
        let mut sum = self.for_all.clone();
        let passed = filter
            .into_iter()
            .flat_map(|it| self.by_targets.passed_by(it));
        for (&family, count) in passed.flatten() {
            *sum.entry(family).or_default() += count;
        }
        for (&family, count) in self.announced.get(&peer).into_iter().flatten() {
            *sum.entry(family).or_default() -= count;
        }
        sum
    }
}
