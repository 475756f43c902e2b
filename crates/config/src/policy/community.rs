//! Communities of all three kinds, and sets of them.
//!
//! The kind follows from the spelling: `65000:80`, `65000:1:2` (large) or `rt:65000:2` (extended, as
//! [`bgp::ExtendedCommunity`] shows them). Each is taken as three numbers, so a pattern is three ranges.

use std::collections::HashSet;
use std::net::Ipv4Addr;

use bgp::{Attributes, RouteDistinguisher};
use serde::Serialize;

use super::Mark;
use super::numbers::Range;

const WELL_KNOWN: [(&str, u32); 8] = [
    ("no-export", bgp::NO_EXPORT),
    ("no-advertise", bgp::NO_ADVERTISE),
    ("no-export-subconfed", bgp::NO_EXPORT_SUBCONFED),
    ("llgr-stale", bgp::LLGR_STALE),
    ("no-llgr", bgp::NO_LLGR),
    ("graceful-shutdown", super::shutdown::GRACEFUL_SHUTDOWN),
    ("accept-own", bgp::ACCEPT_OWN),
    ("blackhole", 0xffff_029a),
];

const SHORT: u32 = u16::MAX as u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub(crate) enum Kind {
    Standard,
    Large,
    Extended,
}

impl Kind {
    pub(crate) const ALL: [Kind; 3] = [Kind::Standard, Kind::Large, Kind::Extended];

    pub(crate) fn examples(self) -> &'static str {
        match self {
            Kind::Standard => "65000:80 or no-export",
            Kind::Large => "65000:1:2",
            Kind::Extended => "rt:65000:2, ro:192.0.2.1:7 or 0x030b000000000064",
        }
    }
}

type Parts = [u32; 3];

/// Up to so many, a plain search is quicker than a binary one.
const FEW: usize = 8;

fn joined([first, second, third]: Parts) -> u128 {
    u128::from(first) << 64 | u128::from(second) << 32 | u128::from(third)
}

fn standard(community: u32) -> Parts {
    [0, community >> 16, community & SHORT]
}

/// RFC 4360 and RFC 5668: the type says how the other six bytes are split.
fn local_bits(header: u32) -> u32 {
    if header >> 8 == 0 { 32 } else { 16 }
}

fn extended(community: u64) -> Parts {
    let (header, value) = ((community >> 48) as u32, community << 16 >> 16);
    let bits = local_bits(header);
    let local = value & ((1 << bits) - 1);
    [header, (value >> bits) as u32, local as u32]
}

fn from_extended([header, global, local]: Parts) -> u64 {
    u64::from(header) << 48 | u64::from(global) << local_bits(header) | u64::from(local)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub(crate) struct Community(Kind, Parts);

impl Community {
    /// A route distinguisher is laid out like the route target that is spelt the same.
    #[inline]
    pub(super) fn of_rd(RouteDistinguisher(rd): RouteDistinguisher) -> Option<Community> {
        let (kind, body) = (rd >> 48, rd << 16 >> 16);
        (kind <= 2).then(|| Community(Kind::Extended, extended(kind << 56 | 2 << 48 | body)))
    }

    pub(super) fn mark(self) -> Mark {
        Mark::of_community(self.1)
    }

    #[inline]
    pub(super) fn each_of(attrs: &Attributes, mut see: impl FnMut(Community)) {
        for kind in Kind::ALL {
            has(attrs, kind, |parts| {
                see(Community(kind, parts));
                false
            });
        }
    }

    /// Appends it, unless the route has it.
    pub(crate) fn add_to(self, attrs: &mut Attributes) {
        if !has(attrs, self.0, |parts| parts == self.1) {
            self.append_to(attrs);
        }
    }

    /// Does that for each of many, without searching the route's lists again for each.
    pub(crate) fn add_all_to(all: &[Community], attrs: &mut Attributes) {
        let mut present = HashSet::new();
        Community::each_of(attrs, |it| _ = present.insert(it));
        for community in all.iter().filter(|it| present.insert(**it)) {
            community.append_to(attrs);
        }
    }

    /// Its value, if it is a non-transitive extended community.
    #[inline]
    pub(super) fn non_transitive(self) -> Option<u64> {
        let value = (self.0 == Kind::Extended).then(|| from_extended(self.1));
        value.filter(|&it| !bgp::ExtendedCommunity(it).is_transitive())
    }

    fn append_to(self, attrs: &mut Attributes) {
        let Community(kind, parts @ [_, global, local]) = self;
        match kind {
            Kind::Standard => attrs.communities.push(global << 16 | local),
            Kind::Large => attrs.large_communities.push(parts),
            Kind::Extended => attrs.extended_communities.push(from_extended(parts)),
        }
    }
}

#[inline(always)]
fn has(attrs: &Attributes, kind: Kind, mut fits: impl FnMut(Parts) -> bool) -> bool {
    match kind {
        Kind::Standard => attrs.communities.iter().any(|&it| fits(standard(it))),
        Kind::Large => attrs.large_communities.iter().any(|&it| fits(it)),
        Kind::Extended => (attrs.extended_communities.iter()).any(|&it| fits(extended(it))),
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Pattern {
    pub(crate) kind: Kind,
    ranges: [Range; 3],
}

impl Pattern {
    /// An extended community may take several, as its type depends on what its first part is.
    pub(crate) fn parse(text: &str) -> Option<Vec<Pattern>> {
        let (kind, ranges) = match text.split(':').collect::<Vec<_>>()[..] {
            [hex] if hex.starts_with("0x") => {
                let digits = &hex[2..];
                let is_whole =
                    digits.len() == 16 && digits.bytes().all(|it| it.is_ascii_hexdigit());
                let value = u64::from_str_radix(digits, 16).ok().filter(|_| is_whole)?;
                (Kind::Extended, extended(value).map(Range::only))
            }
            [name] => {
                let (_, value) = WELL_KNOWN.iter().find(|known| known.0 == name)?;
                (Kind::Standard, standard(*value).map(Range::only))
            }
            [asn, local] => {
                let ranges = [Range::only(0), part(asn, SHORT)?, part(local, SHORT)?];
                (Kind::Standard, ranges)
            }
            ["rt", global, local] => return Pattern::extended(2, global, local),
            ["ro", global, local] => return Pattern::extended(3, global, local),
            [global, first, second] => {
                let [global, first, second] = [global, first, second].map(|it| part(it, u32::MAX));
                (Kind::Large, [global?, first?, second?])
            }
            _ => return None,
        };
        Some(vec![Pattern { kind, ranges }])
    }

    fn extended(subtype: u32, global: &str, local: &str) -> Option<Vec<Pattern>> {
        let globals = match (global, global.parse::<Ipv4Addr>()) {
            ("*", _) => [SHORT, u32::MAX, u32::MAX].map(|most| Range::new(0, most)),
            (_, Ok(address)) => [None, Some(Range::only(address.to_bits())), None],
            _ if global.ends_with('L') => [None, None, Range::dashed(&global[..global.len() - 1])],
            (_, Err(_)) => {
                let asns = Range::dashed(global)?;
                [
                    asns.within(0, SHORT),
                    None,
                    asns.within(SHORT + 1, u32::MAX),
                ]
            }
        };
        let of_type = |(kind, global): (u32, Option<Range>)| {
            let header = kind << 8 | subtype;
            let local = part(local, u32::MAX)?.within(0, u32::MAX >> (32 - local_bits(header)))?;
            Some(Pattern {
                kind: Kind::Extended,
                ranges: [Range::only(header), global?, local],
            })
        };
        let patterns: Vec<_> = (0..).zip(globals).filter_map(of_type).collect();
        (!patterns.is_empty()).then_some(patterns)
    }

    /// The one community that fits, if there is just one.
    pub(crate) fn exact(&self) -> Option<Community> {
        let [first, second, third] = self.ranges.map(Range::single);
        Some(Community(self.kind, [first?, second?, third?]))
    }
}

/// The community that `text` names, unless it is a pattern for several.
pub(crate) fn one_community(text: &str) -> Option<Community> {
    match &Pattern::parse(text)?[..] {
        [only] => only.exact(),
        _ => None,
    }
}

fn part(text: &str, most: u32) -> Option<Range> {
    match text {
        "*" => Range::new(0, most),
        _ => Range::dashed(text).filter(|range| range.within(0, most) == Some(*range)),
    }
}

/// A search takes a step for each pattern with a range, and few for all the rest.
#[derive(Debug, Default, Serialize)]
pub(crate) struct CommunitySet([OfKind; 3]);

#[derive(Debug, Default, Serialize)]
struct OfKind {
    /// In order.
    exact: Vec<u128>,
    ranged: Vec<[Range; 3]>,
}

impl OfKind {
    fn is_empty(&self) -> bool {
        self.exact.is_empty() && self.ranged.is_empty()
    }

    #[inline(always)]
    fn contains(&self, parts: Parts) -> bool {
        let fits = |ranges: &[Range; 3]| (0..3).all(|at| ranges[at].contains(parts[at]));
        let is_exact = match self.exact.len() {
            ..=FEW => self.exact.iter().any(|&it| it == joined(parts)),
            _ => self.exact.binary_search(&joined(parts)).is_ok(),
        };
        if self.ranged.len() > FEW {
            guard::progress();
        }
        is_exact || self.ranged.iter().any(fits)
    }
}

impl CommunitySet {
    pub(crate) fn new(patterns: impl IntoIterator<Item = Pattern>) -> CommunitySet {
        let mut set = CommunitySet::default();
        for pattern in patterns {
            let of_kind = &mut set.0[pattern.kind as usize];
            match pattern.exact() {
                Some(Community(_, parts)) => of_kind.exact.push(joined(parts)),
                None => of_kind.ranged.push(pattern.ranges),
            }
        }
        set.0.iter_mut().for_each(|it| it.exact.sort_unstable());
        set
    }

    /// That of each member.
    pub(super) fn marks(&self) -> impl Iterator<Item = Mark> {
        let exact = self.0.iter().flat_map(|it| &it.exact);
        let exact = exact.map(|&it| [64, 32, 0].map(|shift| (it >> shift) as u32));
        let ranged = self
            .0
            .iter()
            .flat_map(|it| &it.ranged)
            .flat_map(|&[first, second, third]| {
                let two = first
                    .members()
                    .flat_map(move |a| second.members().map(move |b| (a, b)));
                two.flat_map(move |(a, b)| third.members().map(move |c| [a, b, c]))
            });
        exact.chain(ranged).map(Mark::of_community)
    }

    pub(crate) fn ranged_count(&self) -> usize {
        self.0.iter().map(|it| it.ranged.len()).sum()
    }

    /// About how many comparisons one community takes.
    pub(crate) fn steps(&self) -> usize {
        self.ranged_count()
            + self
                .0
                .iter()
                .map(|it| it.exact.len().min(FEW))
                .sum::<usize>()
    }

    pub(crate) fn bytes(&self) -> usize {
        let bytes = |it: &OfKind| {
            it.exact.capacity() * size_of::<u128>() + it.ranged.capacity() * size_of::<[Range; 3]>()
        };
        size_of::<CommunitySet>() + self.0.iter().map(bytes).sum::<usize>()
    }

    pub(crate) fn has_rd(&self, rd: RouteDistinguisher) -> bool {
        Community::of_rd(rd).is_some_and(|it| self.0[Kind::Extended as usize].contains(it.1))
    }

    pub(crate) fn is_in(&self, attrs: &Attributes) -> bool {
        let has_any = |kind: Kind| {
            let set = &self.0[kind as usize];
            !set.is_empty() && has(attrs, kind, |parts| set.contains(parts))
        };
        has_any(Kind::Standard) || has_any(Kind::Large) || has_any(Kind::Extended)
    }

    pub(crate) fn remove_from(&self, attrs: &mut Attributes) {
        let [standards, large, extendeds] = &self.0;
        (attrs.communities).retain(|&it| !standards.contains(standard(it)));
        (attrs.large_communities).retain(|&it| !large.contains(it));
        (attrs.extended_communities).retain(|&it| !extendeds.contains(extended(it)));
    }
}

#[test]
fn an_extended_community_typed_as_it_is_shown_names_its_bytes() {
    let bodies = [
        0,
        7,
        0xfde8_0007,
        0xffff_ffff,
        0x1_0000_0000,
        0xfde8_0000_0007,
        (1 << 48) - 1,
    ];
    for value in (0..=0xffff).flat_map(|head: u64| bodies.map(|body| head << 48 | body)) {
        let text = bgp::ExtendedCommunity(value).to_string();
        let typed = Pattern::parse(&text).unwrap();
        let mut attrs = Attributes::default();
        (typed.iter()).for_each(|it| it.exact().unwrap().add_to(&mut attrs));
        assert_eq!(attrs.extended_communities, [value], "{text}");
    }
    let shown = bgp::ExtendedCommunity(0x0202_0000_fde8_0007).to_string();
    assert_eq!(shown, "rt:65000L:7");
    for text in [
        "0x",
        "0x0002fde8",
        "0x+002fde800000007",
        "rt:65000L:65536",
        "rt:1LL:1",
    ] {
        assert!(Pattern::parse(text).is_none(), "{text}");
    }
}
