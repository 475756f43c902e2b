//! Sets of prefixes, each with a range of lengths, searched in nearly constant time.
//!
//! A prefix is in the set if some entry covers its first address and allows its length. So the
//! entries are flattened into stretches of address space that do not overlap, each with a bit for
//! every length that is allowed there. A lookup finds one stretch and tests one bit, however the
//! entries nest. A table indexed by the leading bits narrows the search to a few stretches.

use std::ops::RangeInclusive;

use bgp::{Family, Prefix};
use serde::Serialize;

use super::Mark;

/// A prefix and the lengths allowed inside it, none shorter than its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Entry {
    pub(crate) prefix: Prefix,
    pub(crate) shortest: u8,
    pub(crate) longest: u8,
}

#[derive(Debug, Serialize)]
pub(crate) struct PrefixSet {
    #[serde(skip)]
    ipv4: Stretches,
    #[serde(skip)]
    ipv6: Stretches,
    /// Stands for the content in the fingerprints of policies.
    digest: u64,
}

impl PrefixSet {
    pub(crate) fn new(mut entries: Vec<Entry>) -> PrefixSet {
        entries.sort_unstable_by_key(|entry| (entry.prefix.bits(), entry.prefix.len()));
        let of = |family| {
            let same = move |entry: &&Entry| entry.prefix.family() == family;
            Stretches::new(entries.iter().filter(same))
        };
        let (ipv4, ipv6) = (of(Family::Ipv4), of(Family::Ipv6));
        let digest = crate::fingerprint(&(&ipv4, &ipv6));
        PrefixSet { ipv4, ipv6, digest }
    }

    /// The memory that it takes.
    pub(super) fn bytes(&self) -> usize {
        let bytes = |it: &Stretches| size_of_val(&it.list[..]) + size_of_val(&it.index[..]);
        size_of::<PrefixSet>() + bytes(&self.ipv4) + bytes(&self.ipv6)
    }

    /// Those of all its members, some more than once.
    pub(super) fn marks(&self) -> impl Iterator<Item = Mark> {
        (self.stretches()).flat_map(|(family, addresses)| Mark::of_blocks(family, addresses))
    }

    /// Every member begins in one of these.
    pub(super) fn stretches(&self) -> impl Iterator<Item = (Family, RangeInclusive<u128>)> {
        [(Family::Ipv4, &self.ipv4), (Family::Ipv6, &self.ipv6)]
            .into_iter()
            .flat_map(|(family, it)| {
                let lasts = it.list[1..]
                    .iter()
                    .map(|next| next.0 - 1)
                    .chain([u128::MAX]);
                let allowed = it
                    .list
                    .iter()
                    .zip(lasts)
                    .filter(|(stretch, _)| stretch.1 != 0);
                let allowed = allowed.map(|(stretch, last)| stretch.0..=last);
                let all = allowed.chain(it.default_route.then_some(0..=0));
                all.map(move |addresses| (family, addresses))
            })
    }

    /// A few addresses. Every member begins between the lowest and the highest of them.
    pub(super) fn edges(&self) -> impl Iterator<Item = u128> {
        [&self.ipv4, &self.ipv6].into_iter().flat_map(|it| {
            let first = it.list.iter().find(|stretch| stretch.1 != 0);
            let last = it.list.iter().rposition(|stretch| stretch.1 != 0);
            let end = last.map(|at| it.list.get(at + 1).map_or(u128::MAX, |next| next.0 - 1));
            [it.default_route.then_some(0), first.map(|it| it.0), end]
                .into_iter()
                .flatten()
        })
    }

    pub(crate) fn contains(&self, prefix: Prefix) -> bool {
        let stretches = match prefix.family() == Family::Ipv4 {
            true => &self.ipv4,
            false => &self.ipv6,
        };
        match prefix.len() {
            0 => stretches.default_route,
            length => stretches.lengths_at(prefix.bits()) >> (length - 1) & 1 == 1,
        }
    }
}

#[derive(Debug, Default, Serialize)]
struct Stretches {
    /// Where each stretch begins, and its lengths: bit 0 stands for /1. The first begins at zero.
    list: Vec<(u128, u128)>,
    /// Whether /0, for which there is no bit left, is in the set.
    default_route: bool,
    /// For each value of the leading `index_bits`, how many stretches begin before it.
    #[serde(skip)]
    index: Vec<usize>,
    #[serde(skip)]
    index_bits: u32,
}

impl Stretches {
    /// The entries come in order of address, an outer one before those inside it.
    fn new<'a>(entries: impl Iterator<Item = &'a Entry>) -> Stretches {
        let mut this = Stretches::default();
        this.begin(0, 0);
        // The entries that cover the current address: where each ends, and the lengths inside it.
        let mut open: Vec<(u128, u128)> = Vec::new();
        for entry in entries {
            let first = entry.prefix.bits();
            this.close(&mut open, first);
            let own = lengths_up_to(entry.longest) & !lengths_up_to(entry.shortest.max(1) - 1);
            let lengths = own | open.last().map_or(0, |outer| outer.1);
            let hosts = u128::MAX.unbounded_shr(entry.prefix.len().into());
            open.push((first | hosts, lengths));
            this.begin(first, lengths);
            this.default_route |= entry.shortest == 0;
        }
        this.close(&mut open, u128::MAX);
        this.list.shrink_to_fit();
        this.build_index();
        this
    }

    /// Ends the open entries that lie wholly before `address`.
    fn close(&mut self, open: &mut Vec<(u128, u128)>, address: u128) {
        while let Some((last, _)) = open.pop_if(|(last, _)| *last < address) {
            self.begin(last + 1, open.last().map_or(0, |outer| outer.1));
        }
    }

    fn begin(&mut self, start: u128, lengths: u128) {
        self.list.pop_if(|empty| empty.0 == start);
        if self.list.last().is_none_or(|before| before.1 != lengths) {
            self.list.push((start, lengths));
        }
    }

    fn build_index(&mut self) {
        self.index_bits = self.list.len().ilog2().clamp(1, 16);
        self.index = (0..=1 << self.index_bits)
            .map(|bucket| self.list.partition_point(|s| self.bucket(s.0) < bucket))
            .collect();
    }

    fn bucket(&self, address: u128) -> usize {
        (address >> (128 - self.index_bits)) as usize
    }

    fn lengths_at(&self, address: u128) -> u128 {
        let bucket = self.bucket(address);
        let (from, to) = (self.index[bucket], self.index[bucket + 1]);
        let begun = from + self.list[from..to].partition_point(|s| s.0 <= address);
        self.list[begun - 1].1
    }
}

/// All of an IPv4 address, and the first quarter of an IPv6 address.
#[inline]
pub(super) fn leading_bits(address: u128) -> u32 {
    (address >> 96) as u32
}

/// The bits of /1 to /`length`.
fn lengths_up_to(length: u8) -> u128 {
    !u128::MAX.unbounded_shl(length.into())
}
