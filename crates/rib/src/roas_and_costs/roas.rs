//! Validated ROA payloads, and origin validation (RFC 6811).
//!
//! A *block* is the prefixes of eight lengths under one prefix, such as the /17 to /24 of a /16. Its ROAs
//! lie side by side in one page. So validating a /24 reads three pages, of which two are always in the cache.

use std::{collections::BTreeSet, sync::Arc};

use bgp::{AttrView, Family, Prefix};
use config::{Destination, Validity};
use serde::{Deserialize, Serialize};

use super::{Page, ROA_PAGES, ROA_SUMMARY, RoasAndCosts, page_of};

/// Sixteen times the mean of the largest table. It bounds an entry of the log, and the work for one change.
const MOST_IN_PAGE: usize = 16_384;

/// The most prefixes that [`RoaChanges`] lists.
const MOST_CHANGES: usize = 16_384;

/// A validated ROA payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Roa {
    /// What it covers.
    pub prefix: Prefix,
    /// The longest route that it allows.
    pub max_length: u8,
    /// The origin that it allows. Zero allows none (RFC 6483 section 4).
    pub asn: u32,
}

/// Whether the cluster has ROAs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoaState {
    /// It has just started, and routes wait for them.
    #[default]
    Awaited,
    /// It has never had any.
    Absent,
    /// It has those of some cache.
    Loaded,
    /// No cache has worked for too long.
    Expired,
}

/// Where the ROAs have come from. A new writer goes on from this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoaSummary {
    /// Whether there are any.
    pub state: RoaState,
    /// When a cache last said that they are current, in seconds since 1970.
    pub refreshed_at: u64,
    /// The Expire Interval that it gave then.
    pub expire_interval_s: u64,
    /// When routes began to wait for the first.
    pub awaited_since: u64,
    /// When they expire, or that wait ends, under the configuration in force.
    pub expires_at: u64,
    /// The node that holds the connection to the cache in use.
    pub fetched_by: Option<String>,
    /// Each cache's name, and how the writer has found it.
    pub caches: Vec<(String, CacheState)>,
}

/// What has come of asking a cache.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CacheState {
    /// It is not needed, or has yet to answer.
    Idle,
    /// The ROAs are its own, as of this serial number.
    InUse(u32),
    /// Why it cannot be used.
    Failed(String),
}

/// Why a cache's data cannot be taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RoaError {
    /// RFC 8210 section 12, code 7.
    #[error("it announced a ROA for {0} twice")]
    Duplicate(Prefix),
    /// Code 6.
    #[error("it withdrew a ROA for {0} that it had not announced")]
    Unknown(Prefix),
    /// No real table comes near.
    #[error("it has too many ROAs near {0}")]
    Crowded(Prefix),
}

/// An address, left-aligned, in as few bytes as its family needs.
trait Bits: Copy + Ord {
    fn of(bits: u128) -> Self;
    fn widened(self) -> (Family, u128);
}

impl Bits for u32 {
    fn of(bits: u128) -> u32 {
        (bits >> 96) as u32
    }

    fn widened(self) -> (Family, u128) {
        (Family::Ipv4, u128::from(self) << 96)
    }
}

impl Bits for (u64, u64) {
    fn of(bits: u128) -> (u64, u64) {
        ((bits >> 64) as u64, bits as u64)
    }

    fn widened(self) -> (Family, u128) {
        (Family::Ipv6, u128::from(self.0) << 64 | u128::from(self.1))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Row<B> {
    bits: B,
    length: u8,
    asn: u32,
    max_length: u8,
}

impl<B: Bits> Row<B> {
    fn roa(&self) -> Roa {
        let (family, bits) = self.bits.widened();
        Roa {
            prefix: Prefix::from_bits(family, bits, self.length).expect("it was made of one"),
            max_length: self.max_length,
            asn: self.asn,
        }
    }
}

/// Both in rising order.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RoaPage {
    ipv4: Vec<Row<u32>>,
    ipv6: Vec<Row<(u64, u64)>>,
}

impl RoaPage {
    pub(super) fn bytes(&self) -> usize {
        size_of_val(&self.ipv4[..]) + size_of_val(&self.ipv6[..])
    }

    fn len(&self) -> usize {
        self.ipv4.len() + self.ipv6.len()
    }
}

#[inline]
fn shortened(prefix: Prefix, length: u8) -> Prefix {
    Prefix::from_bits(prefix.family(), prefix.bits(), length).expect("it is no longer than before")
}

/// The blocks of all prefixes that cover this one, its own first.
#[inline]
fn blocks(prefix: Prefix) -> impl Iterator<Item = Prefix> {
    let bytes = (0..=prefix.len().saturating_sub(1) / 8).rev();
    bytes.map(move |it| shortened(prefix, 8 * it))
}

/// For each prefix in `block` that covers `prefix`, its rows.
#[inline]
fn covering<B: Bits>(
    rows: &[Row<B>],
    block: Prefix,
    prefix: Prefix,
) -> impl Iterator<Item = &[Row<B>]> {
    let rows = &rows[rows.partition_point(|it| it.bits < B::of(block.bits()))..];
    let rows = &rows[..rows.partition_point(|it| it.bits <= B::of(prefix.bits()))];
    let lengths = block.len() + block.len().min(1)..=prefix.len().min(block.len() + 8);
    lengths.take_while(|_| !rows.is_empty()).map(move |length| {
        let wanted = (B::of(shortened(prefix, length).bits()), length);
        let rows = &rows[rows.partition_point(|it| (it.bits, it.length) < wanted)..];
        &rows[..rows.partition_point(|it| (it.bits, it.length) == wanted)]
    })
}

/// None if these rows of one prefix are empty, or else whether one allows the route.
#[inline]
fn allow<B: Bits>(rows: &[Row<B>], length: u8, origin: u32) -> Option<bool> {
    let longest = rows[..rows.partition_point(|it| it.asn <= origin)].last();
    let is_allowed = longest.is_some_and(|it| it.asn == origin && it.max_length >= length);
    (!rows.is_empty()).then_some(is_allowed && origin != 0)
}

fn roas_of<B>(rows: &[Row<B>], covered: Prefix) -> impl Iterator<Item = Roa> {
    rows.iter().map(move |it| Roa {
        prefix: shortened(covered, it.length),
        max_length: it.max_length,
        asn: it.asn,
    })
}

/// The prefixes of the rows that only `ours` has.
fn added<B: Bits>(ours: &[Row<B>], theirs: &[Row<B>]) -> impl Iterator<Item = Prefix> {
    let rows = ours.iter().filter(|it| theirs.binary_search(it).is_err());
    rows.map(|it| it.roa().prefix)
}

/// The prefixes whose ROAs differ between two versions.
#[derive(Default)]
pub struct RoaChanges {
    prefixes: BTreeSet<Prefix>,
    lengths: BTreeSet<u8>,
}

impl RoaChanges {
    /// Whether any of them covers a destination.
    pub fn cover(&self, to: Destination) -> bool {
        to.unicast_prefix().is_some_and(|prefix| {
            let mut lengths = self.lengths.range(..=prefix.len());
            lengths.any(|&it| self.prefixes.contains(&shortened(prefix, it)))
        })
    }
}

impl RoasAndCosts {
    #[inline]
    fn roa_page(&self, number: usize) -> Option<&RoaPage> {
        match self.page(number)? {
            Page::Roas(page) => Some(page),
            _ => None,
        }
    }

    #[inline]
    fn blocks_over(&self, prefix: Prefix) -> impl Iterator<Item = (Prefix, &RoaPage)> {
        blocks(prefix).filter_map(|it| Some((it, self.roa_page(page_of(it, ROA_PAGES))?)))
    }

    /// The state of a route with this canonical attribute set. Only IPv4 and IPv6 unicast routes have one.
    #[inline]
    pub fn validity(&self, to: Destination, attrs: &[u8], own_asn: u32) -> Option<Validity> {
        let prefix = to.unicast_prefix()?;
        let origin = AttrView::new(attrs).ok()?.route_origin(own_asn);
        let (length, origin, mut state) = (prefix.len(), origin.unwrap_or(0), Validity::NotFound);
        for (block, page) in self.blocks_over(prefix) {
            let is_allowed = match prefix.family() {
                Family::Ipv4 => covering(&page.ipv4, block, prefix)
                    .filter_map(|it| allow(it, length, origin))
                    .max(),
                _ => covering(&page.ipv6, block, prefix)
                    .filter_map(|it| allow(it, length, origin))
                    .max(),
            };
            match is_allowed {
                Some(true) => return Some(Validity::Valid),
                Some(false) => state = Validity::Invalid,
                None => {}
            }
        }
        Some(state)
    }

    /// The ROAs that cover a prefix, in order.
    pub fn covering_roas(&self, prefix: Prefix) -> Vec<Roa> {
        let mut all = Vec::new();
        for (block, RoaPage { ipv4, ipv6 }) in self.blocks_over(prefix) {
            match prefix.family() {
                Family::Ipv4 => {
                    all.extend(covering(ipv4, block, prefix).flat_map(|it| roas_of(it, prefix)))
                }
                _ => all.extend(covering(ipv6, block, prefix).flat_map(|it| roas_of(it, prefix))),
            }
        }
        all.sort_unstable();
        all
    }

    /// All ROAs, in no order.
    pub fn roas(&self) -> impl Iterator<Item = Roa> {
        let pages = ROA_PAGES.filter_map(|it| self.roa_page(it));
        pages.flat_map(|it| (it.ipv4.iter().map(Row::roa)).chain(it.ipv6.iter().map(Row::roa)))
    }

    /// How many pages of ROAs have been written since the `former`.
    pub fn roa_pages_since(&self, former: &RoasAndCosts) -> usize {
        ROA_PAGES
            .filter(|&it| !self.shares_page(former, it))
            .count()
    }

    /// How many ROAs there are for IPv4, and for IPv6.
    pub fn roa_counts(&self) -> [usize; 2] {
        let pages = ROA_PAGES.filter_map(|it| self.roa_page(it));
        pages.fold([0, 0], |[a, b], it| [a + it.ipv4.len(), b + it.ipv6.len()])
    }

    /// None until the writer has said anything.
    #[inline]
    pub fn roa_summary(&self) -> Option<&RoaSummary> {
        match self.page(ROA_SUMMARY)? {
            Page::RoaSummary(summary) => Some(summary),
            _ => None,
        }
    }

    /// Whether there are ROAs.
    #[inline]
    pub fn roa_state(&self) -> RoaState {
        self.roa_summary().map_or(RoaState::Awaited, |it| it.state)
    }

    /// Whether they come from a cache that still works.
    pub fn has_current_roas(&self) -> bool {
        let mut caches = self.roa_summary().into_iter().flat_map(|it| &it.caches);
        self.roa_state() == RoaState::Loaded
            && caches.any(|it| matches!(it.1, CacheState::InUse(_)))
    }

    /// Replaces the summary.
    pub fn set_roa_summary(&mut self, summary: RoaSummary) {
        self.pages_mut()[ROA_SUMMARY] = Some(Arc::new(Page::RoaSummary(summary)));
    }

    /// Replaces all ROAs.
    pub fn set_roas(&mut self, table: &RoaTable) {
        self.pages_mut()[ROA_PAGES].clone_from_slice(&table.pages);
    }

    /// False if import makes the same of every route under both, as far as ROAs go.
    pub fn may_differ_in_roas(&self, other: &RoasAndCosts) -> bool {
        self.differs_in_waiting(other) || !{ ROA_PAGES }.all(|it| self.shares_page(other, it))
    }

    /// The same for the routes to one prefix.
    #[inline]
    pub(crate) fn may_differ_for(&self, other: &RoasAndCosts, prefix: Prefix) -> bool {
        self.differs_in_waiting(other)
            || !blocks(prefix).all(|it| self.shares_page(other, page_of(it, ROA_PAGES)))
    }

    /// Where the ROAs differ from the `former`. None if that is too much to list.
    pub fn roa_changes_since(&self, former: &RoasAndCosts) -> Option<RoaChanges> {
        let (mut changes, empty) = (RoaChanges::default(), RoaPage::default());
        for number in ROA_PAGES.filter(|&it| !self.shares_page(former, it)) {
            let [new, old] = [self, former].map(|it| it.roa_page(number).unwrap_or(&empty));
            for (a, b) in [(new, old), (old, new)] {
                (changes.prefixes).extend(added(&a.ipv4, &b.ipv4).chain(added(&a.ipv6, &b.ipv6)));
            }
            (changes.prefixes.len() <= MOST_CHANGES).then_some(())?;
        }
        changes.lengths = changes.prefixes.iter().map(|it| it.len()).collect();
        Some(changes)
    }

    /// Whether routes wait for the first ROAs under only one of the two.
    #[inline]
    pub fn differs_in_waiting(&self, other: &RoasAndCosts) -> bool {
        (self.roa_state() == RoaState::Awaited) != (other.roa_state() == RoaState::Awaited)
    }
}

/// The ROAs of one cache. A clone shares its pages until they change.
#[derive(Clone)]
pub struct RoaTable {
    pages: Vec<Option<Arc<Page>>>,
    count: usize,
}

impl Default for RoaTable {
    fn default() -> RoaTable {
        RoaTable {
            pages: vec![None; ROA_PAGES.len()],
            count: 0,
        }
    }
}

impl RoaTable {
    /// How many it has.
    pub fn count(&self) -> usize {
        self.count
    }

    /// Adds a ROA that `is_announced`, or else takes it out.
    pub fn update(&mut self, roa: Roa, is_announced: bool) -> Result<(), RoaError> {
        let block = blocks(roa.prefix).next().expect("every prefix has one");
        let place = &mut self.pages[page_of(block, ROA_PAGES) - ROA_PAGES.start];
        let shared = place.get_or_insert_with(|| Arc::new(Page::Roas(RoaPage::default())));
        let Page::Roas(page) = Arc::make_mut(shared) else {
            unreachable!("a table has only pages of ROAs");
        };
        if is_announced && page.len() >= MOST_IN_PAGE {
            return Err(RoaError::Crowded(roa.prefix));
        }
        let before = page.len();
        let outcome = match roa.prefix.family() {
            Family::Ipv4 => update(&mut page.ipv4, roa, is_announced),
            _ => update(&mut page.ipv6, roa, is_announced),
        };
        self.count = self.count + page.len() - before;
        if page.len() == 0 {
            *place = None;
        }
        outcome
    }

    /// Frees the pages that `roas_and_costs` have too, which also makes the next comparison quick.
    pub fn share_with(&mut self, roas_and_costs: &RoasAndCosts) {
        let theirs = roas_and_costs.pages.get(ROA_PAGES).unwrap_or_default();
        for (own, theirs) in self.pages.iter_mut().zip(theirs).filter(|it| it.0 == it.1) {
            own.clone_from(theirs);
        }
    }
}

fn update<B: Bits>(rows: &mut Vec<Row<B>>, roa: Roa, is_announced: bool) -> Result<(), RoaError> {
    let row = Row {
        bits: B::of(roa.prefix.bits()),
        length: roa.prefix.len(),
        asn: roa.asn,
        max_length: roa.max_length,
    };
    match (rows.binary_search(&row), is_announced) {
        (Err(at), true) => {
            if rows.len() == rows.capacity() {
                rows.reserve_exact(8 + rows.len() / 8);
            }
            rows.insert(at, row);
        }
        (Ok(at), false) => {
            rows.remove(at);
            // Or a cache could fill and empty one page after another, and keep the memory of all.
            if rows.capacity() > 16 + 2 * rows.len() {
                rows.shrink_to_fit();
            }
        }
        (Ok(_), true) => return Err(RoaError::Duplicate(roa.prefix)),
        (Err(_), false) => return Err(RoaError::Unknown(roa.prefix)),
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use bgp::{AsPath, Attributes, SegmentKind};
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn validation_agrees_with_a_search_of_all_roas() {
        let rng = &mut StdRng::seed_from_u64(1);
        let prefix = |rng: &mut StdRng| {
            let (family, most) = [(Family::Ipv4, 32), (Family::Ipv6, 128)][rng.random_range(0..2)];
            let bits = !0 ^ 1 << (128 - rng.random_range(1..=most));
            Prefix::from_bits(family, bits, rng.random_range(0..=most)).unwrap()
        };
        let mut states = BTreeSet::new();
        for _ in 0..300 {
            let (mut table, mut all) = (RoaTable::default(), BTreeSet::new());
            for _ in 0..rng.random_range(0..30) {
                let prefix = prefix(rng);
                let roa = Roa {
                    prefix,
                    max_length: rng.random_range(prefix.len()..=prefix.max_len()),
                    asn: rng.random_range(0..4),
                };
                assert_eq!(table.update(roa, true).is_ok(), all.insert(roa));
                for _ in 0..rng.random_range(0..8) / 3 {
                    assert_eq!(table.update(roa, false).is_ok(), all.remove(&roa));
                }
            }
            let mut roas_and_costs = RoasAndCosts::default();
            roas_and_costs.set_roas(&table);
            assert_eq!(roas_and_costs.roa_counts().iter().sum::<usize>(), all.len());
            let changes = RoasAndCosts::default()
                .roa_changes_since(&roas_and_costs)
                .unwrap();
            for _ in 0..100 {
                let (route, last) = (prefix(rng), rng.random_range(0..4));
                let mut attrs = Attributes::new([10, 0, 0, 1].into());
                attrs.as_path = AsPath::sequence([1, last]);
                let origin = [Some(last), Some(last), Some(3), None][rng.random_range(0..4)];
                match origin {
                    None => attrs.as_path.segments[0].kind = SegmentKind::Set,
                    Some(own) if own != last => attrs.as_path = AsPath::default(),
                    Some(_) => {}
                }
                let over =
                    Vec::from_iter(all.iter().copied().filter(|it| it.prefix.contains(route)));
                let allows = |it: &Roa| {
                    Some(it.asn) == origin && it.asn != 0 && it.max_length >= route.len()
                };
                let expected = match over.iter().map(allows).max() {
                    None => Validity::NotFound,
                    Some(false) => Validity::Invalid,
                    Some(true) => Validity::Valid,
                };
                assert_eq!(changes.cover(route.into()), !over.is_empty());
                let found = roas_and_costs.validity(route.into(), &attrs.to_bytes(), 3);
                assert_eq!(
                    (found, roas_and_costs.covering_roas(route)),
                    (Some(expected), over)
                );
                states.insert(expected.to_string());
            }
        }
        assert_eq!(states.len(), 3);
    }

    #[test]
    fn one_prefix_cannot_have_any_number_of_roas() {
        let (mut table, prefix) = (RoaTable::default(), "192.0.2.0/24".parse().unwrap());
        let roa = |asn| Roa {
            prefix,
            max_length: 24,
            asn,
        };
        let outcome = (0..20_000).try_for_each(|asn| table.update(roa(asn), true));
        assert_eq!(outcome, Err(RoaError::Crowded(prefix)));
    }
}
