//! Which slot serves which peer.
//!
//! A [`SlotTable`] gives each configured address a [`SlotRange`], and a hash of the address picks one slot of that range.
//! A table is only ever [extended](SlotTable::extended). So an address that may have a session, stale routes or a
//! hold-down never changes its slot, and has no second owner (I3).

use std::net::IpAddr;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// How many slots the peers are placed in.
pub const SLOTS: usize = 251;

/// Addresses this far apart have the same hash. It is a prime so small that the kernel's packet filter can
/// multiply two residues in 32 bits.
pub const SLOT_MODULUS: u32 = 65_327;

/// One of the few multipliers that spread addresses evenly at every spacing that is a power of two,
/// and at the usual decimal ones.
pub const SLOT_MULTIPLIER: u32 = 12_384;

/// A group of peers that are placed, and move, together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SlotId(pub u16);

/// The slot of a peer that is spread over all slots, which is all that the kernel's filter can compute.
/// Only a [`SlotTable`] knows whether a peer is.
pub fn hashed_slot(peer: IpAddr) -> SlotId {
    SlotRange::ALL.slot_of(peer)
}

/// Consecutive slots. The first of all follows the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SlotRange {
    /// The number of the first.
    pub first: u8,
    /// How many there are.
    pub count: u8,
}

impl SlotRange {
    /// Every slot.
    pub const ALL: SlotRange = SlotRange {
        first: 0,
        count: SLOTS as u8,
    };

    /// Its slots, in order.
    pub fn slots(self) -> impl Iterator<Item = SlotId> {
        (0..self.count).map(move |offset| self.nth(offset.into()))
    }

    fn nth(self, offset: u32) -> SlotId {
        SlotId(((u32::from(self.first) + offset) % SLOTS as u32) as u16)
    }

    /// A multiplicative hash. Evenly spaced addresses fall evenly over the slots, so each node's
    /// block of slots gets its share of them.
    fn slot_of(self, peer: IpAddr) -> SlotId {
        let residue = match peer {
            IpAddr::V4(address) => address.to_bits() % SLOT_MODULUS,
            IpAddr::V6(address) => (address.to_bits() % u128::from(SLOT_MODULUS)) as u32,
        };
        let hash = residue * SLOT_MULTIPLIER % SLOT_MODULUS;
        self.nth(hash * u32::from(self.count) / SLOT_MODULUS)
    }
}

/// The slots of some addresses. All others are strangers, and have their [`hashed_slot`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SlotTable {
    /// Each holds from its address up to the next one's. Addresses rise, and neighbours have different ranges.
    steps: Vec<(u128, Option<SlotRange>)>,
}

impl SlotTable {
    /// A table travels in one entry of the log, and in every snapshot. So many steps take about 300 KB.
    pub const MOST_STEPS: usize = 32_768;

    /// The table that spreads every address over all slots. No extension changes it.
    pub fn hashed() -> SlotTable {
        let steps = vec![(0, Some(SlotRange::ALL))];
        SlotTable { steps }
    }

    /// The table of blocks of addresses that do not overlap.
    pub fn of(blocks: impl IntoIterator<Item = (RangeInclusive<IpAddr>, SlotRange)>) -> SlotTable {
        let mut steps = Vec::new();
        for (addresses, slots) in blocks {
            steps.push((number(*addresses.start()), Some(slots)));
            steps.extend((number(*addresses.end()).checked_add(1)).map(|next| (next, None)));
        }
        // Where one block ends and another begins, the beginning counts.
        steps.sort_unstable_by_key(|&(start, slots)| (start, slots.is_none()));
        steps.dedup_by_key(|step| step.0);
        steps.dedup_by_key(|step| step.1);
        SlotTable { steps }
    }

    /// This table, with the addresses of `more` that it lacks. Once it is full, all further addresses are hashed.
    pub fn extended(&self, more: &SlotTable) -> SlotTable {
        let extended = self.or(more);
        match extended.steps.len() <= Self::MOST_STEPS {
            true => extended,
            false => self.or(&SlotTable::hashed()),
        }
    }

    fn or(&self, other: &SlotTable) -> SlotTable {
        let mut starts = Vec::from_iter(self.steps.iter().chain(&other.steps).map(|step| step.0));
        starts.sort();
        let step = |start| (start, self.at(start).or_else(|| other.at(start)));
        let mut steps = Vec::from_iter(starts.into_iter().map(step));
        steps.dedup_by_key(|step| step.1);
        SlotTable { steps }
    }

    fn at(&self, address: u128) -> Option<SlotRange> {
        let next = self.steps.partition_point(|step| step.0 <= address);
        self.steps[..next].last()?.1
    }

    /// The slots over which `peer` and its neighbours are spread, unless it is a stranger.
    pub fn range_of(&self, peer: IpAddr) -> Option<SlotRange> {
        self.at(number(peer))
    }

    /// The slot that serves `peer`.
    pub fn slot_of(&self, peer: IpAddr) -> SlotId {
        (self.range_of(peer).unwrap_or(SlotRange::ALL)).slot_of(peer)
    }
}

fn number(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => address.to_ipv6_mapped().to_bits(),
        IpAddr::V6(address) => address.to_bits(),
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, Ipv6Addr};

    use super::*;

    fn host(number: u32) -> IpAddr {
        Ipv4Addr::from_bits(0x0a00_0000 + number).into()
    }

    fn four_from(first: u8) -> SlotRange {
        SlotRange { first, count: 4 }
    }

    #[test]
    fn an_extension_adds_addresses_and_moves_none_however_the_blocks_overlap() {
        let blocks =
            Vec::from_iter((0..5).flat_map(|first| (first..5).map(move |last| first..=last)));
        let table = |hosts: &RangeInclusive<u32>, slots| {
            SlotTable::of([(host(*hosts.start())..=host(*hosts.end()), slots)])
        };
        for (old, new) in blocks
            .iter()
            .flat_map(|old| blocks.iter().map(move |new| (old, new)))
        {
            let extended = table(old, four_from(0)).extended(&table(new, four_from(9)));
            for number in 0..6 {
                let expected = (old.contains(&number).then_some(four_from(0)))
                    .or(new.contains(&number).then_some(four_from(9)));
                assert_eq!(extended.range_of(host(number)), expected);
            }
        }
    }

    #[test]
    fn adjacent_blocks_keep_their_ranges_up_to_the_last_address() {
        let last = IpAddr::from(Ipv6Addr::from_bits(u128::MAX));
        let peers = [(host(2), 7), (last, 9), (host(1), 8), (host(3), 7)];
        let table = SlotTable::of(peers.map(|(peer, first)| (peer..=peer, four_from(first))));
        for (peer, first) in peers {
            assert_eq!(table.range_of(peer), Some(four_from(first)));
        }
        assert_eq!(
            [host(0), host(4)].map(|peer| table.range_of(peer)),
            [None; 2]
        );
    }

    #[test]
    fn a_range_spreads_its_peers_over_just_its_slots_also_round_the_end() {
        let table = SlotTable::of([(host(0)..=host(99), four_from(249))]);
        let mut counts = [0; SLOTS];
        (0..100).for_each(|number| counts[usize::from(table.slot_of(host(number)).0)] += 1);
        let used = [249, 250, 0, 1].map(|slot| counts[slot]);
        assert!(used.iter().sum::<u32>() == 100 && used.iter().all(|&count| count >= 23));
        assert_eq!(table.slot_of(host(100)), hashed_slot(host(100)));
    }

    #[test]
    fn a_full_table_keeps_its_addresses_and_hashes_all_that_come_later() {
        let scattered = |hosts: std::ops::Range<u32>| {
            SlotTable::of(hosts.map(|number| (host(2 * number)..=host(2 * number), four_from(3))))
        };
        let full = scattered(0..16_000).extended(&scattered(16_000..17_000));
        assert_eq!(full.range_of(host(2 * 15_999)), Some(four_from(3)));
        assert_eq!(full.range_of(host(2 * 16_000)), Some(SlotRange::ALL));
        assert_eq!(full.extended(&scattered(16_000..16_001)), full);
    }
}
