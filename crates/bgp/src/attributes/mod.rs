//! Attribute sets.
//!
//! A set travels as *canonical bytes*: the next hop (its length, then the address), followed by
//! the wire form of all other attributes in ascending order of type. AS numbers take four bytes,
//! headers are as short as they can be, and NEXT_HOP, MP_REACH_NLRI, MP_UNREACH_NLRI, AS4_PATH and
//! AS4_AGGREGATOR never appear. Equal sets therefore have equal bytes, and sending one to a
//! modern peer is little more than a copy.
//!
//! [`AttrView`] reads those bytes in place. [`Attributes`] is the parsed form, for policy to edit.

pub(crate) mod aigp;
pub(crate) mod as_path;
pub(crate) mod by_type;
mod extended;
mod leaks;
mod stale;
mod text;
mod view;
pub(crate) mod wire;

use std::{
    fmt,
    net::{IpAddr, Ipv4Addr},
};

use serde::{Deserialize, Serialize};

use self::wire::{OPTIONAL, PARTIAL, Raw, TRANSITIVE, code, write_header};
pub use self::{
    as_path::{AsPath, Segment, SegmentKind},
    by_type::{INTERNAL_ATTRIBUTES, OtherAttribute, is_of_a_route, is_removable},
    extended::ExtendedCommunity,
    view::AttrView,
};
use crate::Reader;

/// Keeps a route inside the AS (RFC 1997).
pub const NO_EXPORT: u32 = 0xffff_ff01;
/// Keeps a route from every peer.
pub const NO_ADVERTISE: u32 = 0xffff_ff02;
/// Keeps a route from every external peer.
pub const NO_EXPORT_SUBCONFED: u32 = 0xffff_ff03;
/// The route's source has been gone for longer than its Restart Time (RFC 9494).
pub const LLGR_STALE: u32 = 0xffff_0006;
/// The route must not be kept for longer than that.
pub const NO_LLGR: u32 = 0xffff_0007;
/// The community with which a VPN route may return to the router that announced it (RFC 7611).
pub const ACCEPT_OWN: u32 = 0xffff_0001;

/// Bytes that are not a canonical attribute set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("not a canonical attribute set")]
pub struct BadAttributes;

/// How a route entered BGP. Lower is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Origin {
    /// From inside the originating AS.
    Igp,
    /// From EGP.
    Egp,
    /// By some other means.
    Incomplete,
}

impl Origin {
    pub(crate) fn parse(value: &[u8]) -> Option<Origin> {
        match value {
            [0] => Some(Origin::Igp),
            [1] => Some(Origin::Egp),
            [2] => Some(Origin::Incomplete),
            _ => None,
        }
    }
}

impl fmt::Display for Origin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Origin::Igp => "igp",
            Origin::Egp => "egp",
            Origin::Incomplete => "incomplete",
        })
    }
}

/// An attribute set, parsed and editable. Lists keep their order, and an empty one is left out.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Attributes {
    /// The next hop, from NEXT_HOP or MP_REACH_NLRI.
    pub next_hop: IpAddr,
    /// ORIGIN.
    pub origin: Origin,
    /// AS_PATH.
    pub as_path: AsPath,
    /// MULTI_EXIT_DISC.
    pub med: Option<u32>,
    /// LOCAL_PREF.
    pub local_pref: Option<u32>,
    /// RFC 1997.
    pub communities: Vec<u32>,
    /// RFC 8092.
    pub large_communities: Vec<[u32; 3]>,
    /// RFC 4360, each as its eight bytes in network order.
    pub extended_communities: Vec<u64>,
    /// RFC 4456.
    pub originator_id: Option<Ipv4Addr>,
    /// RFC 4456, nearest first.
    pub cluster_list: Vec<Ipv4Addr>,
    /// The wire form of the attributes that are only passed on, in ascending order of type.
    pub others: Vec<u8>,
    /// Bit `n` is set if the attribute of type `n` above came marked Partial, which must then stay
    /// (RFC 4271 section 5).
    pub partial: u64,
}

impl Attributes {
    /// The smallest set: origin IGP and an empty AS path.
    pub fn new(next_hop: IpAddr) -> Attributes {
        Attributes {
            next_hop,
            origin: Origin::Igp,
            as_path: AsPath::default(),
            med: None,
            local_pref: None,
            communities: Vec::new(),
            large_communities: Vec::new(),
            extended_communities: Vec::new(),
            originator_id: None,
            cluster_list: Vec::new(),
            others: Vec::new(),
            partial: 0,
        }
    }

    /// Parses canonical bytes.
    pub fn parse(canonical: &[u8]) -> Result<Attributes, BadAttributes> {
        let mut attributes = Attributes::default();
        attributes.read(canonical)?;
        Ok(attributes)
    }

    /// The same in place of what it held, which saves allocating its lists again.
    pub fn read(&mut self, canonical: &[u8]) -> Result<(), BadAttributes> {
        let view = AttrView::new(canonical)?;
        let Attributes {
            next_hop,
            origin,
            as_path: _,
            med,
            local_pref,
            communities,
            large_communities,
            extended_communities,
            originator_id,
            cluster_list,
            others,
            partial,
        } = self;
        (*next_hop, *origin, *partial) = (view.next_hop(), Origin::Igp, 0);
        (*med, *local_pref, *originator_id) = (None, None, None);
        communities.clear();
        large_communities.clear();
        extended_communities.clear();
        cluster_list.clear();
        others.clear();
        let (mut reader, mut has_path) = (Reader::new(view.others), false);
        while !reader.is_empty() {
            let raw = Raw::read(&mut reader).ok_or(BadAttributes)?;
            has_path |= raw.code == code::AS_PATH;
            self.take(raw).ok_or(BadAttributes)?;
        }
        if !has_path {
            self.as_path.segments.clear();
        }
        Ok(())
    }

    #[inline(always)]
    fn take(&mut self, raw: Raw<'_>) -> Option<()> {
        let word = || raw.value.try_into().ok().map(u32::from_be_bytes);
        match raw.code {
            code::ORIGIN => self.origin = Origin::parse(raw.value)?,
            code::AS_PATH => self.as_path.read(raw.value)?,
            code::MED => self.med = Some(word()?),
            code::LOCAL_PREF => self.local_pref = Some(word()?),
            code::COMMUNITIES => fill(&mut self.communities, raw.value, u32::from_be_bytes)?,
            code::ORIGINATOR_ID => self.originator_id = Some(word()?.into()),
            code::CLUSTER_LIST => fill(&mut self.cluster_list, raw.value, Ipv4Addr::from_octets)?,
            code::EXTENDED_COMMUNITIES => {
                fill(
                    &mut self.extended_communities,
                    raw.value,
                    u64::from_be_bytes,
                )?;
            }
            code::LARGE_COMMUNITIES => {
                fill(&mut self.large_communities, raw.value, large_community)?
            }
            _ => {
                raw.write(&mut self.others);
                return Some(());
            }
        }
        self.partial |= u64::from(raw.flags & PARTIAL != 0) << raw.code;
        Some(())
    }

    /// Appends the canonical bytes.
    pub fn write(&self, out: &mut Vec<u8>) {
        wire::write_next_hop(out, self.next_hop);
        let mut merge = Merge {
            out,
            others: &self.others,
            partial: self.partial,
        };
        merge.list(TRANSITIVE, code::ORIGIN, &[self.origin], |origin| {
            [origin as u8]
        });
        merge.header(TRANSITIVE, code::AS_PATH, self.as_path.wire_len());
        self.as_path.write(merge.out);
        merge.list(OPTIONAL, code::MED, self.med.as_slice(), u32::to_be_bytes);
        merge.list(
            TRANSITIVE,
            code::LOCAL_PREF,
            self.local_pref.as_slice(),
            u32::to_be_bytes,
        );
        let passed_on = OPTIONAL | TRANSITIVE;
        merge.list(
            passed_on,
            code::COMMUNITIES,
            &self.communities,
            u32::to_be_bytes,
        );
        merge.list(
            OPTIONAL,
            code::ORIGINATOR_ID,
            self.originator_id.as_slice(),
            |id| id.octets(),
        );
        merge.list(OPTIONAL, code::CLUSTER_LIST, &self.cluster_list, |id| {
            id.octets()
        });
        let extended = &self.extended_communities;
        merge.list(
            passed_on,
            code::EXTENDED_COMMUNITIES,
            extended,
            u64::to_be_bytes,
        );
        let large = self.large_communities.as_flattened();
        merge.list(passed_on, code::LARGE_COMMUNITIES, large, u32::to_be_bytes);
        if !merge.others.is_empty() {
            merge.out.extend_from_slice(merge.others);
        }
    }

    /// The canonical bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.write(&mut bytes);
        bytes
    }
}

impl Default for Attributes {
    /// An empty set, to [`read`](Attributes::read) into.
    fn default() -> Attributes {
        Attributes::new(Ipv4Addr::UNSPECIFIED.into())
    }
}

fn large_community(bytes: [u8; 12]) -> [u32; 3] {
    std::array::from_fn(|part| u32::from_be_bytes(bytes.as_chunks().0[part]))
}

/// Cuts `value` into items of `N` bytes each, which replace those in `list`. None if bytes are left over.
fn fill<const N: usize, T>(
    list: &mut Vec<T>,
    value: &[u8],
    item: impl Fn([u8; N]) -> T,
) -> Option<()> {
    let (items, left_over) = value.as_chunks();
    list.clear();
    list.extend(items.iter().copied().map(item));
    left_over.is_empty().then_some(())
}

/// Writes parsed attributes, with the unparsed ones between them where their types belong.
struct Merge<'a> {
    out: &'a mut Vec<u8>,
    others: &'a [u8],
    partial: u64,
}

impl Merge<'_> {
    #[inline(always)]
    fn header(&mut self, flags: u8, code: u8, len: usize) {
        if !self.others.is_empty() {
            self.others_before(code);
        }
        let partial = if self.partial >> code & 1 == 1 {
            PARTIAL
        } else {
            0
        };
        write_header(self.out, flags | partial, code, len);
    }

    #[inline(never)]
    fn others_before(&mut self, code: u8) {
        let (before, after) = wire::split_before(self.others, code);
        self.out.extend_from_slice(before);
        self.others = after;
    }

    #[inline(always)]
    fn list<T: Copy, const N: usize>(
        &mut self,
        flags: u8,
        code: u8,
        items: &[T],
        bytes: impl Fn(T) -> [u8; N],
    ) {
        if !items.is_empty() {
            self.header(flags, code, items.len() * N);
            (items.iter()).for_each(|&it| self.out.extend_from_slice(&bytes(it)));
        }
    }
}
