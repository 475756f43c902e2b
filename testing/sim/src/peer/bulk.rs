//! Tables large enough to fill a memory budget. The ledger and the checkers of single routes would be
//! too slow for them, so their prefixes lie apart, each has one path, and clients only note which they hold.

use std::net::Ipv4Addr;

use bgp::{AsPath, Attributes, Family, Nlri, Prefix};

use super::Peer;

/// The term of an export policy that keeps all such routes from a peer.
pub(crate) const REFUSAL: &str =
    "{ match.prefix = ['32.0.0.0/3 le 24', '64.0.0.0/3 le 24'], then.action = 'reject' }";

/// How many /24s each of those blocks has.
const BLOCK_PREFIXES: u32 = 1 << 21;
/// Odd, so that it scatters the prefixes over the shards and repeats none.
const STRIDE: u32 = 0x9_e3b5;
/// A peer writes more whenever less than this awaits an ACK.
const BACKLOG_BYTES: usize = 64 << 10;

/// Whose block of addresses a table is in.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Block {
    Transit = 1,
    Leak = 2,
}

/// A table that a peer sends as fast as TCP allows. It ends with the session.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bulk {
    block: Block,
    prefixes_per_set: u32,
    communities: u32,
    pub(crate) prefixes: u32,
    pub(crate) written: u32,
}

impl Bulk {
    /// One that takes about so much of the route memory of a node among three.
    pub(crate) fn new(block: Block, prefixes_per_set: u32, communities: u32, mib: u32) -> Self {
        // An attribute set is in the Adj-RIB-In, in the Loc-RIB, and perhaps in a shard.
        let set_bytes = 3 * (100 + 4 * communities) + 150 * prefixes_per_set;
        Self {
            block,
            prefixes_per_set,
            communities,
            prefixes: ((mib << 20) / set_bytes * prefixes_per_set).min(BLOCK_PREFIXES),
            written: 0,
        }
    }

    fn route(&self, number: u32) -> Nlri {
        let within = number.wrapping_mul(STRIDE) % BLOCK_PREFIXES;
        let address = Ipv4Addr::from_bits((self.block as u32 * BLOCK_PREFIXES + within) << 8);
        Nlri {
            prefix: Prefix::new(address.into(), 24).expect("a valid length"),
            path_id: 0,
        }
    }
}

/// What a client remembers a prefix by, if it is of such a table.
pub(super) fn number_of(prefix: Prefix) -> Option<u32> {
    let number = (prefix.bits() >> 104) as u32;
    (prefix.family() == Family::Ipv4 && number >= BLOCK_PREFIXES).then_some(number)
}

impl Peer {
    pub(super) fn send_bulk(&mut self) {
        while let Some(bulk) = self.bulk.filter(|it| it.written < it.prefixes)
            && self.tcp().is_some_and(|it| it.backlog() < BACKLOG_BYTES)
        {
            let written = bulk.prefixes.min(bulk.written + bulk.prefixes_per_set);
            let routes = Vec::from_iter((bulk.written..written).map(|it| bulk.route(it)));
            let mut attributes = Attributes::new(self.profile.next_hop(Family::Ipv4));
            attributes.as_path = AsPath::sequence([64_500, 100_000 + written]);
            attributes.local_pref = Some(100);
            attributes.communities = (0..bulk.communities).map(|it| 1 << 16 | it).collect();
            let mut bytes = Vec::new();
            bgp::write_announcements(&mut bytes, &attributes.to_bytes(), &routes, &self.dialect())
                .expect("sendable");
            self.bulk = self.write(&bytes).map(|_| Bulk { written, ..bulk });
        }
    }
}
