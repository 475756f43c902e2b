//! The first steps of the decision process, whose values each path holds itself.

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
const IS_STALE: u8 = 4;
const IS_UNREACHABLE: u8 = 8;

/// What the first steps compare, in their order. Lower is better.
///
/// One family has a step before LOCAL_PREF, and others have one after it. None has both, so they share two fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(Rust, packed(4))]
pub(crate) struct Merit {
    /// The first two steps share a byte with the family, as a shard holds millions of these.
    flags: u8,
    first: u32,
    second: u64,
    pub(crate) as_path_len: u16,
    pub(crate) origin: Origin,
}

/// What the configuration makes of a path's communities.
#[derive(Clone, Copy, Default)]
pub(crate) struct Marks {
    /// Its group has `accept_own`, so a VPN-IP path with that community beats one without (RFC 7611 section 3).
    pub(crate) heeds_accept_own: bool,
    /// It is long-lived stale, and loses to any other (RFC 9494 section 4.4).
    pub(crate) is_stale: bool,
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
            flags: kind | (IS_STALE * u8::from(marks.is_stale)),
            first,
            second,
            as_path_len,
            origin: attrs.origin,
        };
        merit.at_cost(attrs, igp_cost)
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

    pub(crate) fn is_of_membership(self) -> bool {
        self.flags & FAMILY_BITS == IS_MEMBERSHIP
    }

    /// What its [`Merit::leading_steps`] compare.
    pub(crate) fn leading(self) -> [u64; 2] {
        [self.first.into(), self.second]
    }

    /// The steps that follow staleness in its family.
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
