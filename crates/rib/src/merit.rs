//! The first steps of the decision process, whose values each path holds itself.

use bgp::{Attributes, Family, Origin};

use crate::Step;

/// The types and subtypes of two extended communities (RFC 7432 sections 7.7 and 7.8).
const MAC_MOBILITY: u64 = 0x0600;
const DEFAULT_GATEWAY: u64 = 0x030d;
const STICKY: u64 = 1 << 40;

const IS_EVPN: u8 = 1;
const IS_IP_VPN: u8 = 2;
const IS_STALE: u8 = 4;

/// What the first steps compare, in their order. Lower is better.
///
/// One family has a step before LOCAL_PREF, and others have one after it. None has both, so they share two words.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Merit {
    /// The first step shares a byte with the family, as a shard holds millions of these.
    flags: u8,
    pub(crate) leading: [u32; 2],
    pub(crate) as_path_len: u16,
    pub(crate) origin: Origin,
}

impl Merit {
    /// `attrs` are as import leaves them, and `igp_cost` is that of their next hop.
    pub(crate) fn new(
        family: Family,
        attrs: &Attributes,
        as_path_len: u16,
        igp_cost: u32,
    ) -> Merit {
        let local_pref = !attrs.local_pref.unwrap_or_default();
        let (flags, leading) = match family {
            Family::Evpn => (IS_EVPN, [!mobility(attrs), local_pref]),
            Family::Vpnv4 | Family::Vpnv6 => (IS_IP_VPN, [local_pref, 1]),
            _ => (0, [local_pref, accumulated_cost(attrs, igp_cost)]),
        };
        Merit {
            leading,
            as_path_len,
            origin: attrs.origin,
            flags,
        }
    }

    /// RFC 7611 section 3: where that is configured, a VPN-IP path with the community beats one without.
    pub(crate) fn with_accept_own(mut self, is_configured: bool, attrs: &Attributes) -> Merit {
        if is_configured && self.flags & IS_IP_VPN != 0 {
            self.leading[1] = (!attrs.communities.contains(&bgp::ACCEPT_OWN)).into();
        }
        self
    }

    /// RFC 9494 section 4.4: a long-lived stale path loses to any other.
    pub(crate) fn last_if(mut self, is_stale: bool) -> Merit {
        self.flags |= IS_STALE * u8::from(is_stale);
        self
    }

    pub(crate) fn is_stale(self) -> bool {
        self.flags & IS_STALE != 0
    }

    /// The steps that its leading words stand for.
    pub(crate) fn leading_steps(self) -> [Step; 2] {
        match self.flags & !IS_STALE {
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
fn accumulated_cost(attrs: &Attributes, igp_cost: u32) -> u32 {
    let total = attrs.aigp().map(|it| it.saturating_add(igp_cost.into()));
    total.map_or(u32::MAX, |it| it.min(u64::from(u32::MAX - 1)) as u32)
}
