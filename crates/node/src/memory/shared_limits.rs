//! The limits that all peers share: on the prefixes in one shard, and on the paths to one route.
//!
//! Both count what import has accepted, so a change of import policy can take peers past them.

use std::net::IpAddr;

use config::Config;
use rib::LocRib;

use super::payers::{self, Entry};
use crate::observe::Received;

/// The prefixes that peers may have in one shard.
const FULL_SHARD: usize = 2 * rib::CROWDED_SHARD;

/// The peers to close because their prefixes crowd a shard of the Loc-RIB. Call it many times a second.
pub(crate) fn crowding(table: &mut LocRib, config: &Config) -> Vec<IpAddr> {
    let payers = |crowd: &[(usize, IpAddr)]| {
        let entries: usize = crowd.iter().map(|&(entries, _)| entries).sum();
        let excess = entries.saturating_sub(FULL_SHARD);
        payers::largest(crowd.to_vec(), excess, |peer| Entry::of(peer, config))
    };
    table.crowds().flat_map(payers).collect()
}

/// The peers that could be closed if import accepted all that `sources` have sent, and why (P7).
///
/// It takes each peer's fullest route and shard to be the same ones. So it needs no preview, which a
/// rollback skips, and which may cover only a part of the table.
pub fn at_risk_of_shared_limits(
    sources: &[(IpAddr, Received)],
) -> impl Iterator<Item = (IpAddr, String)> {
    let all: Received = sources.iter().map(|it| it.1).sum();
    sources.iter().filter_map(move |(peer, own)| {
        let (what, limit) = if all.most_paths as usize > rib::CROWDED_ROUTE
            && own.most_paths as usize > rib::FEW_PATHS
        {
            ("paths to one prefix", rib::CROWDED_ROUTE)
        } else if all.most_in_a_shard as usize > FULL_SHARD {
            ("prefixes in one shard", FULL_SHARD)
        } else {
            return None;
        };
        Some((*peer, format!("all peers' {what} may exceed {limit}")))
    })
}
