//! The first steps of the decision process, whose values each path holds itself, in four bytes.

use bgp::{Attributes, Family, Origin};

use crate::Step;

/// The types and subtypes of two extended communities (RFC 7432 sections 7.7 and 7.8).
const MAC_MOBILITY: u64 = 0x0600;
const DEFAULT_GATEWAY: u64 = 0x030d;
const STICKY: u64 = 1 << 40;

const IS_EVPN: u8 = 1;
const IS_IP_VPN: u8 = 2;
const IS_MEMBERSHIP: u8 = 3;
const FAMILY_BITS: u8 = 3;
const HAS_INTERNAL_AS: u8 = 4;
const IS_STALE: u8 = 8;
const IS_UNREACHABLE: u8 = 16;

/// What the first steps compare, in their order. Lower is better.
///
/// One family has a step before LOCAL_PREF, and others have one after it. None has both, so they share two fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(Rust, packed(4))]
pub(crate) struct Merit {
    /// The first three steps, and the family.
    flags: u8,
    first: u32,
    second: u64,
    pub(crate) as_path_len: u16,
    pub(crate) origin: Origin,
}

/// A [`Merit`] in four bytes. If one of these is lower than another, so is its merit.
///
/// Ordinary values fit. A step whose value does not, such as an AIGP metric, gets the nearest that does. The
/// later steps are then left out, and the lowest bit is set.
///
/// ```text
/// | flags: 5 | the two leading steps: 17 | AS path's length: 7 | origin: 2 | is cut: 1 |
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ShortMerit(u32);

const FLAGS_AT: u32 = 27;
const LEADING_AT: u32 = 10;
const PATH_LENGTH_AT: u32 = 3;
const LONGEST_PATH: u32 = (1 << (LEADING_AT - PATH_LENGTH_AT)) - 1;
const IS_CUT: u32 = 1;

impl ShortMerit {
    #[inline]
    pub(crate) fn bits(self) -> u32 {
        self.0
    }

    /// Whether it lacks some of its merit. Another that is equal to it may then stand for a different one.
    #[inline]
    pub(crate) fn is_cut(self) -> bool {
        self.0 & IS_CUT != 0
    }

    #[inline]
    pub(crate) fn is_of_membership(self) -> bool {
        (self.0 >> FLAGS_AT) as u8 & FAMILY_BITS == IS_MEMBERSHIP
    }

    /// The merit that it was made from, unless it is cut.
    #[inline]
    pub(crate) fn whole(self) -> Option<Merit> {
        let (flags, leading) = ((self.0 >> FLAGS_AT) as u8, self.0 >> LEADING_AT);
        let local_pref = |bits: u32| bits | !u32::from(u16::MAX);
        let (first, second) = match flags & FAMILY_BITS {
            IS_EVPN => (u32::MAX, local_pref(leading).into()),
            IS_IP_VPN => (local_pref(leading >> 1), (leading & 1).into()),
            _ => (local_pref(leading >> 1), u64::MAX),
        };
        (!self.is_cut()).then(|| Merit {
            flags,
            first,
            second,
            as_path_len: (self.0 >> PATH_LENGTH_AT & LONGEST_PATH) as u16,
            origin: [Origin::Igp, Origin::Egp, Origin::Incomplete][self.0 as usize >> 1 & 3],
        })
    }
}

/// What the configuration makes of a path's attributes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Marks {
    /// Its group has `accept_own`, so a VPN-IP path with that community beats one without (RFC 7611 section 3).
    pub(crate) heeds_accept_own: bool,
    /// It is long-lived stale, and loses to any other (RFC 9494 section 4.4).
    pub(crate) is_stale: bool,
    /// It came with one of [`Config::internal_asns`](config::Config::internal_asns), so some iBGP peers drop it as a
    /// loop. If it won, they would lose the route that it was made from, and withdraw it again.
    pub(crate) has_internal_as: bool,
}

impl Merit {
    /// That of a path which is never compared.
    pub(crate) const NONE: Merit = Merit {
        flags: 0,
        first: u32::MAX,
        second: u64::MAX,
        as_path_len: 0,
        origin: Origin::Igp,
    };

    /// `attrs` are as import leaves them, and `igp_cost` is that of their next hop.
    pub(crate) fn new(
        family: Family,
        (attrs, marks): (&Attributes, Marks),
        as_path_len: u16,
        igp_cost: u32,
    ) -> Merit {
        let local_pref = !attrs.local_pref.unwrap_or_default();
        let is_own = || marks.heeds_accept_own && attrs.communities.contains(&bgp::ACCEPT_OWN);
        let (kind, first, second) = match family {
            Family::Evpn => (IS_EVPN, !mobility(attrs), local_pref.into()),
            Family::Vpnv4 | Family::Vpnv6 => (IS_IP_VPN, local_pref, (!is_own()).into()),
            Family::RtConstrain => (IS_MEMBERSHIP, local_pref, 0),
            _ => (0, local_pref, 0),
        };
        let merit = Merit {
            flags: kind
                | (IS_STALE * u8::from(marks.is_stale))
                | (HAS_INTERNAL_AS * u8::from(marks.has_internal_as)),
            first,
            second,
            as_path_len,
            origin: attrs.origin,
        };
        merit.at_cost(attrs, igp_cost)
    }

    #[inline]
    pub(crate) fn short(self) -> ShortMerit {
        // Each is a step's bits, and whether they say all of its value.
        let local_pref = |inverted: u32| {
            let bits = inverted.saturating_sub(!u32::from(u16::MAX));
            (bits, u16::BITS, bits > 0)
        };
        let is_absent = |is_absent: bool| (is_absent.into(), 1, is_absent);
        let [first, second] = match self.flags & FAMILY_BITS {
            IS_EVPN => [
                is_absent(self.first == u32::MAX),
                local_pref(self.second as u32),
            ],
            IS_IP_VPN => [local_pref(self.first), (self.second as u32, 1, true)],
            _ => [local_pref(self.first), is_absent(self.second == u64::MAX)],
        };
        let length = u32::from(self.as_path_len).min(LONGEST_PATH);
        let length = (length, LONGEST_PATH.count_ones(), length < LONGEST_PATH);
        let (mut short, mut at) = (u32::from(self.flags) << FLAGS_AT, FLAGS_AT);
        for (bits, width, is_exact) in [first, second, length, (self.origin as u32, 2, true)] {
            at -= width;
            short |= bits << at;
            if !is_exact {
                return ShortMerit(short | IS_CUT);
            }
        }
        ShortMerit(short)
    }

    /// That of the same path, if its next hop costs so much. Only the step of AIGP depends on that.
    pub(crate) fn at_cost(mut self, attrs: &Attributes, igp_cost: u32) -> Merit {
        if self.leading_steps()[1] == Step::Aigp {
            self.second = accumulated_cost(attrs, igp_cost);
        }
        self
    }

    /// That of the same path, if the IGP lacks its tracked next hop, or if not.
    pub(crate) fn if_unreachable(mut self, is_unreachable: bool) -> Merit {
        self.flags = self.flags & !IS_UNREACHABLE | (IS_UNREACHABLE * u8::from(is_unreachable));
        self
    }

    pub(crate) fn is_unreachable(self) -> bool {
        self.flags & IS_UNREACHABLE != 0
    }

    pub(crate) fn is_stale(self) -> bool {
        self.flags & IS_STALE != 0
    }

    pub(crate) fn has_internal_as(self) -> bool {
        self.flags & HAS_INTERNAL_AS != 0
    }

    /// What its [`Merit::leading_steps`] compare.
    pub(crate) fn leading(self) -> [u64; 2] {
        [self.first.into(), self.second]
    }

    /// The steps that follow the flags in its family.
    pub(crate) fn leading_steps(self) -> [Step; 2] {
        match self.flags & FAMILY_BITS {
            IS_EVPN => [Step::MacMobility, Step::LocalPref],
            IS_IP_VPN => [Step::LocalPref, Step::AcceptOwn],
            _ => [Step::LocalPref, Step::Aigp],
        }
    }
}

/// RFC 7432 sections 10.1 and 15: a default gateway wins, then a static MAC, then the later move. Higher is better.
fn mobility(attrs: &Attributes) -> u32 {
    let find = |kind| (attrs.extended_communities.iter()).find(|&it| it >> 48 == kind);
    let moved = find(MAC_MOBILITY).copied().unwrap_or(0);
    let (is_gateway, is_sticky) = (find(DEFAULT_GATEWAY).is_some(), moved & STICKY != 0);
    u32::from(is_gateway) << 31 | u32::from(is_sticky) << 30 | (moved as u32).min((1 << 30) - 1)
}

/// RFC 7311 section 4.1: AIGP plus the cost to the next hop. Any path that has the attribute beats one without.
fn accumulated_cost(attrs: &Attributes, igp_cost: u32) -> u64 {
    let total = attrs.aigp().map(|it| it.saturating_add(igp_cost.into()));
    total.map_or(u64::MAX, |it| it.min(u64::MAX - 1))
}

#[test]
fn short_merits_keep_the_order_of_merits_and_ordinary_ones_lose_nothing() {
    let mut all = Vec::new();
    for family in [
        Family::Ipv4,
        Family::Vpnv4,
        Family::Evpn,
        Family::RtConstrain,
    ] {
        for local_pref in [0, 1, 100, 65_534, 65_535, 65_536, 1 << 17, u32::MAX] {
            for case in 0..3 * 7 * 3 {
                let (special, length) =
                    (case as u64 % 3, [0, 1, 2, 3, 126, 127, 999][case / 3 % 7]);
                let origin = [Origin::Igp, Origin::Egp, Origin::Incomplete][case / 21];
                let mut attrs = Attributes::default();
                (attrs.local_pref, attrs.origin) = (Some(local_pref), origin);
                attrs
                    .communities
                    .extend((special == 1).then_some(bgp::ACCEPT_OWN));
                (attrs.extended_communities)
                    .extend((special > 0).then_some(MAC_MOBILITY << 48 | special));
                let marks = Marks {
                    heeds_accept_own: true,
                    is_stale: length == 1,
                    has_internal_as: length == 3,
                };
                let mut merit =
                    Merit::new(family, (&attrs, marks), length, 0).if_unreachable(length == 2);
                if merit.leading_steps()[1] == Step::Aigp && special > 0 {
                    merit.second = [0, u64::MAX - 1][special as usize - 1];
                }
                let fits = local_pref < 65_535
                    && length < 127
                    && (special == 0 || family == Family::Vpnv4);
                assert_eq!(merit.short().whole(), fits.then_some(merit));
                all.push(merit);
            }
        }
    }
    all.sort();
    assert!(all.is_sorted_by_key(|merit| merit.short()));
}
