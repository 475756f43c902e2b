//! Reads of a canonical attribute set that allocate nothing.

use std::net::IpAddr;

use super::{
    BadAttributes, SegmentKind,
    as_path::segments,
    wire::{self, code, words},
};
use crate::Reader;

/// A canonical attribute set, read in place. An attribute that is damaged reads as absent.
#[derive(Clone, Copy, Debug)]
pub struct AttrView<'a> {
    next_hop: IpAddr,
    /// The wire form of every attribute but the next hop.
    pub(crate) others: &'a [u8],
}

impl<'a> AttrView<'a> {
    /// Looks at canonical bytes. Only the next hop is checked.
    #[inline]
    pub fn new(canonical: &'a [u8]) -> Result<AttrView<'a>, BadAttributes> {
        let mut reader = Reader::new(canonical);
        let next_hop = match reader.u8() {
            Some(4) => reader.array::<4>().map(IpAddr::from),
            Some(16) => reader.array::<16>().map(IpAddr::from),
            _ => None,
        };
        Ok(AttrView {
            next_hop: next_hop.ok_or(BadAttributes)?,
            others: reader.rest(),
        })
    }

    /// The value of an attribute, empty if it is absent.
    #[inline]
    fn value(&self, code: u8) -> &'a [u8] {
        let found = wire::each(self.others).find(|raw| raw.code >= code);
        found
            .filter(|raw| raw.code == code)
            .map_or(&[], |raw| raw.value)
    }

    /// The next hop.
    #[inline]
    pub fn next_hop(&self) -> IpAddr {
        self.next_hop
    }

    /// The length of the AS path, where a set counts as one.
    pub fn as_path_len(&self) -> usize {
        segments(self.value(code::AS_PATH), 4)
            .map(|segment| segment.hops())
            .sum()
    }

    /// The AS that the route was learned from. There is none if the path is empty or begins with
    /// a set: such a route counts as our own AS's (RFC 4271 section 9.1.2.2, step c).
    pub fn neighbour_as(&self) -> Option<u32> {
        let first = segments(self.value(code::AS_PATH), 4).next()?;
        words(first.asns)
            .next()
            .filter(|_| first.kind() == Some(SegmentKind::Sequence))
    }

    /// The last AS in the path.
    pub fn origin_as(&self) -> Option<u32> {
        words(segments(self.value(code::AS_PATH), 4).last()?.asns).last()
    }

    /// The origin that ROAs are held against (RFC 6811 section 2). A path that ends with a set has none.
    #[inline]
    pub fn route_origin(&self, own_asn: u32) -> Option<u32> {
        let Some(last) = segments(self.value(code::AS_PATH), 4).last() else {
            return Some(own_asn);
        };
        (words(last.asns).last()).filter(|_| last.kind() == Some(SegmentKind::Sequence))
    }

    /// The route targets among its extended communities (RFC 4360 section 4, RFC 5668).
    pub fn route_targets(&self) -> impl Iterator<Item = u64> + use<'a> {
        self.import_targets().filter(|it| it >> 56 <= 2)
    }

    /// Those, and its ES-Import targets (RFC 7432 section 7.6): all that a membership can ask for.
    #[inline]
    pub fn import_targets(&self) -> impl Iterator<Item = u64> + use<'a> {
        let (all, _) = self.value(code::EXTENDED_COMMUNITIES).as_chunks::<8>();
        let targets = all.iter().filter(|it| matches!(it, [0..=2 | 6, 2, ..]));
        targets.map(|&it| u64::from_be_bytes(it))
    }

    /// The cluster that has reflected it last, whose id comes first in CLUSTER_LIST.
    #[inline]
    pub fn last_cluster(&self) -> Option<std::net::Ipv4Addr> {
        words(self.value(code::CLUSTER_LIST)).next().map(Into::into)
    }

    /// The TLVs of its BGP-LS attribute (RFC 9552 section 5.3).
    pub fn link_state(&self) -> &'a [u8] {
        self.value(code::LINK_STATE)
    }

    /// The communities of RFC 1997, in the order received.
    #[inline]
    pub fn communities(&self) -> impl ExactSizeIterator<Item = u32> + Clone + use<'a> {
        words(self.value(code::COMMUNITIES))
    }
}
