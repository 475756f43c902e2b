//! Communities of all three kinds, and patterns over them.
//!
//! The kind follows from the spelling: `65000:80`, `65000:1:2` (large) or `rt:65000:2` (extended, as
//! [`bgp::ExtendedCommunity`] shows them). Each is taken as one number, so a pattern is a value and a mask.

use std::collections::HashSet;
use std::net::Ipv4Addr;

use bgp::Attributes;
use serde::Serialize;

const WELL_KNOWN: [(&str, u32); 7] = [
    ("no-export", bgp::NO_EXPORT),
    ("no-advertise", bgp::NO_ADVERTISE),
    ("no-export-subconfed", bgp::NO_EXPORT_SUBCONFED),
    ("llgr-stale", bgp::LLGR_STALE),
    ("no-llgr", bgp::NO_LLGR),
    ("graceful-shutdown", 0xffff_0000),
    ("blackhole", 0xffff_029a),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub(crate) enum Kind {
    Standard,
    Large,
    Extended,
}

impl Kind {
    pub(crate) fn examples(self) -> &'static str {
        match self {
            Kind::Standard => "65000:80 or no-export",
            Kind::Large => "65000:1:2",
            Kind::Extended => "rt:65000:2, ro:192.0.2.1:7 or 0x030b000000000064",
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Pattern {
    pub(crate) kind: Kind,
    value: u128,
    /// The bits that may be anything. They are zero in `value`.
    wild: u128,
}

impl Pattern {
    pub(crate) fn parse(text: &str) -> Option<Pattern> {
        let of = |kind, value| Pattern {
            kind,
            value,
            wild: 0,
        };
        match text.split(':').collect::<Vec<_>>()[..] {
            [hex] if hex.starts_with("0x") => {
                let digits = &hex[2..];
                let is_whole =
                    digits.len() == 16 && digits.bytes().all(|it| it.is_ascii_hexdigit());
                let value = u128::from_str_radix(digits, 16).ok().filter(|_| is_whole)?;
                Some(of(Kind::Extended, value))
            }
            [name] => {
                let (_, value) = WELL_KNOWN.iter().find(|known| known.0 == name)?;
                Some(of(Kind::Standard, (*value).into()))
            }
            [asn, local] => of(Kind::Standard, 0).then(asn, 16)?.then(local, 16),
            [name @ ("rt" | "ro"), global, local] => {
                // RFC 4360 and RFC 5668: the type says how six bytes are split.
                let (kind, global, local_bits) = match global.parse::<Ipv4Addr>() {
                    Ok(address) => (1, address.to_bits(), 16),
                    Err(_) => match global.strip_suffix('L').unwrap_or(global).parse().ok()? {
                        asn @ ..=0xffff if !global.ends_with('L') => (0, asn, 32),
                        asn => (2, asn, 16),
                    },
                };
                let header: u128 = kind << 8 | if name == "rt" { 2 } else { 3 };
                let fixed = header << (48 - local_bits) | u128::from(global);
                of(Kind::Extended, fixed).then(local, local_bits)
            }
            [global, first, second] => {
                let global = of(Kind::Large, 0).then(global, 32)?;
                global.then(first, 32)?.then(second, 32)
            }
            _ => None,
        }
    }

    /// Appends a field of `bits` bits.
    fn then(self, field: &str, bits: u32) -> Option<Pattern> {
        let all = (1 << bits) - 1;
        let (value, wild) = match field {
            "*" => (0, all),
            number => (number.parse().ok().filter(|number| *number <= all)?, 0),
        };
        Some(Pattern {
            kind: self.kind,
            value: self.value << bits | value,
            wild: self.wild << bits | wild,
        })
    }

    pub(crate) fn is_exact(&self) -> bool {
        self.wild == 0
    }

    fn fits(&self, community: impl Into<u128>) -> bool {
        community.into() & !self.wild == self.value
    }

    pub(crate) fn is_in(&self, attrs: &Attributes) -> bool {
        match self.kind {
            Kind::Standard => attrs.communities.iter().any(|c| self.fits(*c)),
            Kind::Large => attrs.large_communities.iter().any(|c| self.fits(join(c))),
            Kind::Extended => attrs.extended_communities.iter().any(|c| self.fits(*c)),
        }
    }

    pub(crate) fn remove_from(&self, attrs: &mut Attributes) {
        match self.kind {
            Kind::Standard => attrs.communities.retain(|c| !self.fits(*c)),
            Kind::Large => attrs.large_communities.retain(|c| !self.fits(join(c))),
            Kind::Extended => attrs.extended_communities.retain(|c| !self.fits(*c)),
        }
    }

    /// Appends an exact community, unless the route has it.
    pub(crate) fn add_to(&self, attrs: &mut Attributes) {
        if !self.is_in(attrs) {
            self.append_to(attrs);
        }
    }

    /// Does that for each of many, without searching the route's lists again for each.
    pub(crate) fn add_all_to(patterns: impl Iterator<Item = Pattern>, attrs: &mut Attributes) {
        let standard = attrs.communities.iter();
        let mut present: HashSet<_> = standard.map(|&c| (Kind::Standard, c.into())).collect();
        present.extend((attrs.large_communities.iter()).map(|c| (Kind::Large, join(c))));
        present.extend((attrs.extended_communities.iter()).map(|&c| (Kind::Extended, c.into())));
        for pattern in patterns.filter(|it| present.insert((it.kind, it.value))) {
            pattern.append_to(attrs);
        }
    }

    fn append_to(&self, attrs: &mut Attributes) {
        let parts = [64, 32, 0].map(|shift| (self.value >> shift) as u32);
        match self.kind {
            Kind::Standard => attrs.communities.push(self.value as u32),
            Kind::Large => attrs.large_communities.push(parts),
            Kind::Extended => attrs.extended_communities.push(self.value as u64),
        }
    }
}

fn join(parts: &[u32; 3]) -> u128 {
    parts
        .iter()
        .fold(0, |all, part| all << 32 | u128::from(*part))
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
        let typed = Pattern::parse(&text).map(|it| (it.kind, it.value, it.wild));
        assert_eq!(typed, Some((Kind::Extended, value.into(), 0)), "{text}");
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
