//! Placing a route that appears where the route that it replaces lies.
//!
//! A slow peer is brought up to date position by position. It sees a replacement without a gap only if both routes have
//! one home. So a route that returns gets its former home, and a MAC that of a sibling under another route
//! distinguisher. The batch names the home, so only the shard's owner has to remember it.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use ids::SHARDS;

use crate::{
    batch::PartWriter,
    family::TableFormat,
    loc_rib::{Home, Table},
    secret::SecretHash,
};

/// A shard remembers the homes of up to twice so many withdrawn routes, in 144 KiB. That is three full tables for all shards.
const FORMER_HOMES: usize = 7168;
/// It does so for so many calls of `cool`, or up to twice that: 10 minutes.
pub(super) const FORMER_HOME_COOLS: u32 = 6000;

/// The homes of lately withdrawn routes by a hash of their keys, in a newer generation and an older.
type Generations = [HashMap<u32, Home, FixedState>; 2];

fn age([newer, older]: &mut Generations) {
    *older = std::mem::take(newer);
}

pub(super) struct Homes {
    by_shard: Vec<Generations>,
    cools: u32,
}

impl Default for Homes {
    fn default() -> Homes {
        Homes {
            by_shard: vec![Generations::default(); SHARDS],
            cools: 0,
        }
    }
}

impl Homes {
    /// Chooses the homes of a batch's new routes, and remembers those of its withdrawals.
    pub(super) fn place<F: TableFormat>(&mut self, batch: &mut PartWriter<F>, table: &Table<F>) {
        let name = |key: &F::Key| SecretHash.hash_one((F::family(key), key)) as u32;
        for change in batch.withdrawals() {
            let homes = &mut self.by_shard[change.shard.index()];
            if homes[0].len() == FORMER_HOMES {
                age(homes);
            }
            homes[0].extend(table.home(&change.key).map(|it| (name(&change.key), it)));
        }
        batch.set_homes(|change, decision| {
            let (key, homes) = (&change.key, &self.by_shard[change.shard.index()]);
            let former = || homes.iter().find_map(|it| it.get(&name(key)).copied());
            // The table also knows what an earlier owner has withdrawn, while a peer of this node holds it.
            (table.home_of_siblings(key, decision))
                .or_else(|| table.home(key))
                .or_else(former)
        });
    }

    /// Gives the memory of old withdrawals back.
    pub(super) fn cool(&mut self) {
        self.cools = (self.cools + 1) % FORMER_HOME_COOLS;
        if self.cools == 0 {
            self.by_shard.iter_mut().for_each(age);
        }
    }

    pub(super) fn bytes(&self) -> usize {
        let all = self.by_shard.iter().flatten();
        all.map(HashMap::allocation_size).sum()
    }
}
