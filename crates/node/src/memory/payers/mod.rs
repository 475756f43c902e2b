//! Who pays when routes take too much of a node's memory (I11).
//!
//! The largest peer is usually an honest full feed, so size alone names the wrong one. Three things
//! are looked at instead, and none costs anybody anything while half of the room is free.
//!
//! **Oversized attributes** may take half of what ordinary routes leave. Beyond that, the peers that
//! have most of them pay. Ordinary routes are judged as if there were none.
//!
//! **Unread output** may take an eighth of the room, and half of what is then left. Beyond that, the
//! slow readers with most of it pay. So none pays for what other peers announce. Routes are judged as if
//! there were no output, which has the eighth that they must leave.
//!
//! **Growth** of ordinary routes counts from when they filled half of the room. A peer pays if it goes
//! on growing when it has already added more than is left. So the first to flood leaves a quarter of
//! the room to the others. If many small peers fill seven eighths all
//! the same, those pay that have added most since three quarters, in the group and the `[[peer]]` entry that have.
//! That count goes on from the `arrears` of earlier ones, and a return to the `peak` before a dip closes nobody.
//! Before seven eighths, an entry whose addresses have together added more than is left takes no further ones.

mod arrears;
mod growth;
mod peak;

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::hash::BuildHasher;
use std::net::IpAddr;
use std::time::Instant;

use config::Config;
use foldhash::fast::FixedState;
use ipnet::IpNet;
use rib::{Effects, Weight};

use crate::messages::feed::{Allowed, Excess};

use arrears::Arrears;
use growth::{Baseline, Speakers};
use peak::Peak;

/// A real table has a few oversized sets. Less than this of them counts as ordinary.
const FEW_OVERSIZED_BYTES: usize = 1 << 20;
/// So much growth is everyday churn, however little room is left.
const CHURN_BYTES: usize = 256 << 10;
/// When none is left, address after address is adding what it can, and each may add only this.
const FEW_ROUTES_BYTES: usize = 64 << 10;

/// Of the peers that have no routes at present, the allowances of so many are kept, the largest first.
const MOST_ABSENT: usize = 4096;

/// What one peer makes this node hold.
#[derive(Clone, Copy, Default)]
pub(super) struct Charge {
    /// In the Loc-RIB, which is the same on every node.
    pub(super) everywhere: Weight,
    /// The part of it which lies in decisions that have other peers' paths too.
    pub(super) joint_bytes: usize,
    pub(super) effects: Effects,
    /// In the slots and shards that happen to be placed here.
    pub(super) placed: Weight,
    /// The part of that which is in Adj-RIBs-In.
    pub(super) received: Weight,
    /// The part of `placed` that is for the entries of its paths' routes.
    pub(super) entry_bytes: usize,
    /// The part of that which its paths to others' routes do not really take. It moves with those routes.
    pub(super) overcharged_bytes: usize,
    /// This node has been getting a copy of its slot since the last census.
    pub(super) is_being_copied: bool,
    /// Its `[[peer]]` entry, if it still has one.
    pub(super) entry: Option<Entry>,
}

#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub(super) range: IpNet,
    /// Tells its group from the others.
    pub(super) group: u64,
}

impl Entry {
    pub(super) fn of(peer: IpAddr, config: &Config) -> Option<Entry> {
        config.entry_for(peer.into()).map(|entry| Entry {
            range: entry.range,
            group: FixedState::default().hash_one(&entry.group.name),
        })
    }
}

impl Charge {
    fn oversized_bytes(&self) -> usize {
        let bytes = (self.everywhere + self.placed).oversized_bytes;
        usize::from(bytes >= FEW_OVERSIZED_BYTES) * bytes
    }

    fn ordinary_bytes(&self) -> usize {
        (self.everywhere + self.placed).bytes - self.oversized_bytes()
    }
}

#[derive(Default)]
pub(super) struct Payers {
    /// From when ordinary routes took over half of the room, and over three quarters, while they do.
    baselines: [Option<Baseline>; 2],
    /// As of the last census.
    last: Baseline,
    speakers: Speakers,
    arrears: Arrears,
    peak: Peak,
    /// They outlast both the count and their peers' routes.
    allowances: BTreeMap<IpAddr, Allowance>,
    /// The entries that are to take no further addresses.
    pub(super) grown_ranges: Vec<IpNet>,
}

/// What a peer may have added.
#[derive(Clone, Copy, Default)]
struct Allowance {
    /// Its growth when that last was no more than the room that was left.
    last_bytes: usize,
    allowed: Allowed,
}

/// A node's memory for routes, at one moment.
pub(super) struct Census {
    pub(super) room_bytes: usize,
    pub(super) used_bytes: usize,
    /// The part of that which is the sessions' output.
    pub(super) output_bytes: usize,
    /// The most of that which closing all slow readers could free.
    pub(super) slow_output_bytes: usize,
    /// This and the next may be left empty while no more than half of the room is used.
    pub(super) charges: BTreeMap<IpAddr, Charge>,
    /// What each slow reader has yet to read.
    pub(super) unread: Vec<(usize, IpAddr)>,
    /// How many paths peers have added or replaced in this node's shards since the last census.
    pub(super) announced: Vec<(IpAddr, usize)>,
    /// The changed routes that wait there to be decided.
    pub(super) undecided: usize,
    /// The node has been given slots or shards since the last census, which is no peer's doing.
    pub(super) is_taking_on_work: bool,
    /// It holds fewer of them than at the last census, or was then still freeing their routes.
    pub(super) has_given_up_work: bool,
    /// The Loc-RIB is being copied from other nodes, so its growth is no peer's doing either.
    pub(super) is_copying: bool,
}

impl Payers {
    /// Whether routes take over three quarters of their room, so that growth counts against peers.
    pub(super) fn is_counting(&self) -> bool {
        self.baselines[1].is_some()
    }

    /// The peers to close. Those that have been are named again until their memory is free.
    pub(super) fn name(&mut self, census: &Census, now: Instant) -> Vec<(IpAddr, Excess)> {
        let charges = census.charges.iter();
        let oversized = Vec::from_iter(charges.map(|(&peer, it)| (it.oversized_bytes(), peer)));
        let oversized_bytes: usize = oversized.iter().map(|&(bytes, _)| bytes).sum();
        let ordinary_bytes =
            (census.used_bytes).saturating_sub(oversized_bytes + census.output_bytes);
        let free_bytes = census.room_bytes.saturating_sub(ordinary_bytes);
        let staying_bytes = oversized_bytes.min(free_bytes / 2);
        let oversized = census.largest(oversized, oversized_bytes - staying_bytes);
        let mut named = Vec::from_iter(oversized.map(|peer| (peer, Excess::OversizedAttributes)));
        let allowed_bytes =
            crate::budget::output_bytes(census.room_bytes, free_bytes, staying_bytes);
        // Many that keep up, or have only just stopped, can hold as much between them.
        let is_their_doing = census.slow_output_bytes >= census.output_bytes / 8;
        let wanted_bytes =
            usize::from(is_their_doing) * census.output_bytes.saturating_sub(allowed_bytes);
        // The least of them wait for a later census, when the others' output is gone.
        let slow_bytes: usize = census.unread.iter().map(|&(bytes, _)| bytes).sum();
        let wanted_bytes = wanted_bytes.min(slow_bytes - slow_bytes / 8);
        let slow = census.largest(census.unread.clone(), wanted_bytes);
        named.extend(slow.map(|peer| (peer, Excess::UnreadOutput)));
        self.note_growth(census, ordinary_bytes, now);
        let growing = self.name_growing(census, ordinary_bytes).into_iter();
        named.extend(growing.map(|peer| (peer, Excess::Growth)));
        named
    }

    fn note_growth(&mut self, census: &Census, ordinary_bytes: usize, now: Instant) {
        self.speakers.follow(census);
        let levels = [census.room_bytes / 2, census.room_bytes / 4 * 3];
        for (baseline, level) in self.baselines.iter_mut().zip(levels) {
            match baseline {
                _ if ordinary_bytes <= level || census.is_copying => *baseline = None,
                Some(baseline) => baseline.follow(census, &self.last, &self.speakers),
                None => *baseline = Some(Baseline::at(census)),
            }
        }
        let is_counting = self.is_counting();
        self.arrears.follow(census, is_counting, now);
        self.peak.follow(census, is_counting);
        self.last = Baseline::at(census);
    }

    fn name_growing(&mut self, census: &Census, ordinary_bytes: usize) -> BTreeSet<IpAddr> {
        let growths = |it: &Option<Baseline>| it.as_ref().map(|it| it.growths(census));
        let [(all, _), (counted, inherited_bytes)] =
            (self.baselines.each_ref()).map(|it| growths(it).unwrap_or_default());
        let late = self.arrears.added_to(&counted);
        let left_bytes = (census.room_bytes / 8 * 7).saturating_sub(ordinary_bytes);
        self.grown_ranges = census.ranges_beyond(&all, left_bytes.max(census.room_bytes / 16));
        let late_bytes: usize = late.iter().map(|&(bytes, _)| bytes).sum();
        let missing_bytes = ordinary_bytes.saturating_sub(census.room_bytes / 8 * 7);
        // A budget that has been lowered, or a node's new work, is not mended by closing all who churn.
        // Work that comes by degrees at first leaves little missing, so they must also have added much.
        let much_bytes = CHURN_BYTES.max(census.room_bytes / 32);
        let new_bytes = late_bytes.min(self.peak.excess_bytes(census) + self.arrears.bytes());
        // If it is only a return from a dip, they need leave no more than a sixteenth free.
        // Nor if they stand still, while input or another's churn takes the node past seven eighths.
        let is_spared =
            new_bytes <= much_bytes || self.peak.recent_bytes(census, &late) <= CHURN_BYTES;
        let spared_bytes = usize::from(is_spared) * (census.room_bytes / 16);
        let owed_bytes = missing_bytes.saturating_sub(spared_bytes);
        let is_their_doing = missing_bytes <= 2 * late_bytes && late_bytes > much_bytes;
        let wanted_bytes = usize::from(is_their_doing) * owed_bytes.min(late_bytes / 4 * 3);
        if wanted_bytes == 0 {
            (self.arrears).let_pass(census, &counted, missing_bytes.min(new_bytes));
        }
        let mut named = BTreeSet::from_iter(census.largest(late, wanted_bytes));
        // One who hides a feed behind small paths of its own must not keep the room that it has so won.
        // But a few best paths always change hands, and must not cost a feed that has loaded long ago.
        if inherited_bytes > late_bytes.max(missing_bytes / 2).max(much_bytes) {
            named.extend(census.largest(all.clone(), missing_bytes.min(inherited_bytes)));
        }

        let free_bytes = census.room_bytes.saturating_sub(ordinary_bytes);
        let tolerated_bytes = match free_bytes == 0 && is_their_doing {
            true => FEW_ROUTES_BYTES,
            false => CHURN_BYTES.max(free_bytes / 8),
        };
        // What a return will take cannot be told beforehand, as best paths that pass back need no room.
        // So allowances stay whole until only a sixteenth is free, and are then cut to what is held.
        let is_full = free_bytes <= census.room_bytes / 16;
        let cut = |allowed: usize, held| if is_full { allowed.min(held) } else { allowed };
        self.forget_absent(census);
        if self.baselines[0].is_none() && !census.is_copying {
            for (&peer, charge) in &census.charges {
                let it = &mut self.allowances.entry(peer).or_default().allowed;
                it.uncounted_bytes = it.uncounted_bytes.max(charge.ordinary_bytes());
            }
        }
        let overcharges = (self.baselines[0].as_ref())
            .map(|it| it.overcharges(census))
            .unwrap_or_default();
        for (grown_bytes, peer) in all {
            let Allowance {
                last_bytes,
                allowed: it,
            } = self.allowances.entry(peer).or_default();
            let held_bytes = census.charges[&peer].ordinary_bytes();
            it.uncounted_bytes =
                cut(it.uncounted_bytes, held_bytes).max(held_bytes.saturating_sub(grown_bytes));
            let grown_bytes = grown_bytes.min(held_bytes.saturating_sub(it.uncounted_bytes));
            // This only lets a peer go on. What it has been allowed stays so when its paths become the best.
            let overcharged_bytes = overcharges[&peer];
            if grown_bytes <= free_bytes + overcharged_bytes.min(grown_bytes / 3 * 2) {
                *last_bytes = grown_bytes;
            }
            it.most_bytes = cut(it.most_bytes, grown_bytes).max(*last_bytes);
            named.extend((grown_bytes > it.most_bytes + tolerated_bytes).then_some(peer));
        }
        named
    }

    /// What peers may return to, where that is more than churn.
    pub(super) fn allowed(&self) -> Vec<(IpAddr, Allowed)> {
        let all = self.allowances.iter().map(|(&peer, it)| (peer, it.allowed));
        Vec::from_iter(all.filter(|(_, it)| it.bytes() > CHURN_BYTES))
    }

    /// Takes in what another node says of that.
    pub(super) fn allow(&mut self, told: &[(IpAddr, Allowed)]) {
        for &(peer, told) in told {
            let own = &mut self.allowances.entry(peer).or_default().allowed;
            own.most_bytes = own.most_bytes.max(told.most_bytes);
            own.uncounted_bytes = own.uncounted_bytes.max(told.uncounted_bytes);
        }
    }

    fn forget_absent(&mut self, census: &Census) {
        let present = census.charges.len();
        if present == 0 || self.allowances.len() <= present + 2 * MOST_ABSENT {
            return;
        }
        let absent = (self.allowances.iter()).filter(|(it, _)| !census.charges.contains_key(it));
        let sized = absent.map(|(&peer, it)| (it.allowed.bytes(), peer));
        let largest_last = BTreeSet::from_iter(sized);
        for (_, peer) in largest_last.iter().rev().skip(MOST_ABSENT) {
            self.allowances.remove(peer);
        }
    }
}

impl Census {
    fn entry(&self, peer: IpAddr) -> Option<Entry> {
        self.charges.get(&peer)?.entry
    }

    fn largest(
        &self,
        all: Vec<(usize, IpAddr)>,
        wanted_bytes: usize,
    ) -> impl Iterator<Item = IpAddr> + use<> {
        largest(all, wanted_bytes, |peer| self.entry(peer)).into_iter()
    }

    /// The entries whose addresses have more than `most_bytes`, besides the largest, which answers for itself.
    fn ranges_beyond(&self, all: &[(usize, IpAddr)], most_bytes: usize) -> Vec<IpNet> {
        let mut ranges = BTreeMap::<IpNet, (usize, usize)>::new();
        for &(bytes, peer) in all {
            if let Some(entry) = self.entry(peer) {
                let (sum, largest) = ranges.entry(entry.range).or_default();
                (*sum, *largest) = (*sum + bytes, bytes.max(*largest));
            }
        }
        ranges.retain(|_, (sum, largest)| *sum - *largest > most_bytes);
        ranges.into_keys().collect()
    }
}

/// Peers that have `wanted` between them. Each time it is the largest peer of the largest entry of
/// the largest group, or many small peers would get a larger one of another kind closed.
pub(super) fn largest(
    mut all: Vec<(usize, IpAddr)>,
    mut wanted: usize,
    entry_of: impl Fn(IpAddr) -> Option<Entry>,
) -> Vec<IpAddr> {
    all.retain(|&(amount, _)| amount > 0 && wanted > 0);
    let mut groups = BTreeMap::<_, BTreeMap<_, BinaryHeap<_>>>::new();
    for (amount, peer) in all {
        let entry = entry_of(peer);
        let group = groups.entry(entry.map(|it| it.group)).or_default();
        let range = entry.map_or(peer.into(), |it| it.range);
        group.entry(range).or_default().push((amount, peer));
    }
    let ordered = |entries: BTreeMap<_, BinaryHeap<_>>| {
        largest_first(entries.into_values().map(BinaryHeap::into_sorted_vec))
    };
    let mut order = largest_first(groups.into_values().map(ordered));
    let next = || {
        let (amount, peer) = order.pop().filter(|_| wanted > 0)?;
        wanted = wanted.saturating_sub(amount);
        Some(peer)
    };
    std::iter::from_fn(next).collect()
}

/// Merges lists that are read from their ends, always from the one that has most bytes left.
fn largest_first(lists: impl Iterator<Item = Vec<(usize, IpAddr)>>) -> Vec<(usize, IpAddr)> {
    let mut merged = Vec::new();
    for list in lists {
        let mut left_bytes = 0;
        merged.extend(list.into_iter().map(|payer| {
            left_bytes += payer.0;
            (left_bytes, payer)
        }));
    }
    merged.sort_unstable();
    merged.into_iter().map(|(_, payer)| payer).collect()
}

#[cfg(test)]
mod tests;
