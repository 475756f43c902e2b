//! The address families that Stratus carries, and small sets of them.
//!
//! A [`Family`] names one at run time, and the file that its line below names says all about it.
//! Its routes have one of three [`Format`](crate::Format)s, to which [`with_format!`](crate::with_format) leads.

mod by_family;
mod evpn;
mod flowspec;
mod labelled;
mod link_state;
mod membership;
mod mvpn;
mod parts;
mod spec;
mod sr_policy;
mod unicast;
mod vpls;

use std::{fmt, net::IpAddr};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

pub(crate) use self::spec::{Codec, Field, Flaw, Framing, OwnAttribute, Spec};
pub use self::{by_family::ByFamily, membership::Membership, spec::Respelling};

macro_rules! families {
    ($($(#[$doc:meta])* $Family:ident = $spec:path,)*) => {
        /// An AFI and a SAFI (RFC 4760). It is serialised as those, or in text as its name.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum Family {
            $($(#[$doc])* $Family,)*
        }

        impl Family {
            /// How many there are.
            pub const COUNT: usize = [$(Family::$Family),*].len();
            /// Every family, in order.
            pub const ALL: [Family; Family::COUNT] = [$(Family::$Family),*];
        }

        static SPECS: [Spec; Family::COUNT] = [$($spec),*];
        static NAMES: [&str; Family::COUNT] = [$($spec.name),*];
    };
}

// Lists of routes between nodes name a family by its place here, so a new one goes last.
families! {
    /// IPv4 unicast.
    Ipv4 = unicast::IPV4,
    /// IPv6 unicast.
    Ipv6 = unicast::IPV6,
    /// IPv4 routes of BGP/MPLS VPNs (RFC 4364).
    Vpnv4 = labelled::VPNV4,
    /// Their IPv6 routes (RFC 4659).
    Vpnv6 = labelled::VPNV6,
    /// IPv4 labelled unicast (RFC 8277).
    Ipv4Labelled = labelled::IPV4,
    /// IPv6 labelled unicast, also for 6PE (RFC 4798).
    Ipv6Labelled = labelled::IPV6,
    /// Ethernet VPNs (RFC 7432).
    Evpn = evpn::EVPN,
    /// Flow specifications for IPv4 (RFC 8955).
    Ipv4Flowspec = flowspec::IPV4,
    /// Those for IPv6 (RFC 8956).
    Ipv6Flowspec = flowspec::IPV6,
    /// Those for IPv4 in a VPN.
    Vpnv4Flowspec = flowspec::VPNV4,
    /// Those for IPv6 in a VPN.
    Vpnv6Flowspec = flowspec::VPNV6,
    /// The link state of an IGP (RFC 9552).
    LinkState = link_state::LINK_STATE,
    /// Segment routing policies with IPv4 endpoints (RFC 9830).
    Ipv4SrPolicy = sr_policy::IPV4,
    /// Those with IPv6 endpoints.
    Ipv6SrPolicy = sr_policy::IPV6,
    /// IPv4 multicast in VPNs (RFC 6514).
    Ipv4Mvpn = mvpn::IPV4,
    /// IPv6 multicast in VPNs.
    Ipv6Mvpn = mvpn::IPV6,
    /// Virtual private LANs (RFC 4761).
    Vpls = vpls::VPLS,
    /// Route target memberships (RFC 4684).
    RtConstrain = membership::RT_CONSTRAIN,
}

/// Evaluates an expression in which the given type name stands for the [`Format`](crate::Format)
/// of a family: `with_format!(family, F => F::read(&mut reader).is_some())`.
#[macro_export]
macro_rules! with_format {
    ($family:expr, $F:ident => $body:expr) => {
        match $family {
            $crate::Family::Ipv4 => {
                type $F = $crate::Ipv4;
                $body
            }
            $crate::Family::Ipv6 => {
                type $F = $crate::Ipv6;
                $body
            }
            _ => {
                type $F = $crate::Opaque;
                $body
            }
        }
    };
}

impl Family {
    /// Whether every one of its routes begins with a route distinguisher.
    pub fn has_rd(self) -> bool {
        self.spec().codec.is_some_and(|it| it.has_rd())
    }

    /// The name of one of its route types, which are numbered from one.
    pub fn route_type_name(self, number: u8) -> Option<&'static str> {
        self.spec().codec?.route_type_name(number)
    }

    /// The two whose routes are plain IP prefixes.
    pub const UNICAST: [Family; 2] = [Family::Ipv4, Family::Ipv6];

    /// The unicast family of an address.
    pub fn of(address: IpAddr) -> Family {
        match address {
            IpAddr::V4(_) => Family::Ipv4,
            IpAddr::V6(_) => Family::Ipv6,
        }
    }

    #[inline]
    pub(crate) fn spec(self) -> &'static Spec {
        &SPECS[self as usize]
    }

    /// Whether its routes are rules that filter traffic.
    pub fn is_flowspec(self) -> bool {
        matches!(self.spec().safi, 133 | 134)
    }

    /// Whether each route is sent in an UPDATE of its own. GoBGP 3.10 takes all that follows an SR policy for its endpoint.
    #[inline]
    pub fn is_sent_singly(self) -> bool {
        matches!(self, Family::Ipv4SrPolicy | Family::Ipv6SrPolicy)
    }

    /// Whether a peer with RT-constrain is sent only the routes whose targets it has asked for: those of any kind of VPN.
    #[inline]
    pub fn is_constrained(self) -> bool {
        use Family::*;
        matches!(
            self,
            Vpnv4 | Vpnv6 | Evpn | Vpnv4Flowspec | Vpnv6Flowspec | Ipv4Mvpn | Ipv6Mvpn | Vpls
        )
    }

    /// The family that has this name in the configuration.
    pub fn from_name(name: &str) -> Option<Family> {
        (Family::ALL.into_iter()).find(|family| family.spec().name == name)
    }

    /// The family with these AFI and SAFI numbers, if we carry it.
    #[inline]
    pub fn from_numbers(afi: u16, safi: u8) -> Option<Family> {
        (Family::ALL.into_iter()).find(|it| (it.spec().afi, it.spec().safi) == (afi, safi))
    }

    /// The AFI in two bytes, then the SAFI.
    #[inline]
    pub fn numbers(self) -> [u8; 3] {
        let [high, low] = self.spec().afi.to_be_bytes();
        [high, low, self.spec().safi]
    }

    /// The AFI and the SAFI with one byte between them, as in a capability or a ROUTE-REFRESH.
    pub(crate) fn numbers_around(self, middle: u8) -> [u8; 4] {
        let [high, low, safi] = self.numbers();
        [high, low, middle, safi]
    }
}

impl Serialize for Family {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => self.spec().name.serialize(serializer),
            false => (self.spec().afi, self.spec().safi).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Family {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Family, D::Error> {
        if deserializer.is_human_readable() {
            return deserializer.deserialize_str(Name);
        }
        let (afi, safi) = Deserialize::deserialize(deserializer)?;
        Family::from_numbers(afi, safi).ok_or_else(|| de::Error::custom("an unknown family"))
    }
}

/// Fails inside the deserialiser, which then knows the place of the name in its file.
struct Name;

impl de::Visitor<'_> for Name {
    type Value = Family;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the name of a family")
    }

    fn visit_str<E: de::Error>(self, name: &str) -> Result<Family, E> {
        Family::from_name(name).ok_or_else(|| E::unknown_variant(name, &NAMES))
    }
}

impl fmt::Display for Family {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.spec().name)
    }
}

/// A set of families. It is serialised as a list.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<Family>", into = "Vec<Family>")]
pub struct Families(u64);

impl Families {
    /// No family.
    pub const NONE: Families = Families(0);
    /// Every family.
    pub const ALL: Families = Families((1 << Family::COUNT) - 1);
    /// IPv4 and IPv6 unicast.
    pub const UNICAST: Families = Families(1 << Family::Ipv4 as u8 | 1 << Family::Ipv6 as u8);

    /// The set of one family.
    #[inline]
    pub const fn only(family: Family) -> Families {
        Families(1 << family as u8)
    }

    /// Whether `family` is in the set.
    #[inline]
    pub const fn contains(self, family: Family) -> bool {
        self.0 & Families::only(family).0 != 0
    }

    /// Whether the set is empty.
    pub const fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Adds a family.
    pub fn insert(&mut self, family: Family) {
        self.0 |= Families::only(family).0;
    }

    /// Takes a family out.
    pub fn remove(&mut self, family: Family) {
        self.0 &= !Families::only(family).0;
    }

    /// The families in both sets.
    pub const fn intersection(self, other: Families) -> Families {
        Families(self.0 & other.0)
    }

    /// The families in either set.
    pub const fn union(self, other: Families) -> Families {
        Families(self.0 | other.0)
    }

    /// The families in the set, in order.
    #[inline]
    pub fn iter(mut self) -> impl Iterator<Item = Family> + Clone {
        std::iter::from_fn(move || {
            let first = *Family::ALL.get(self.0.trailing_zeros() as usize)?;
            self.remove(first);
            Some(first)
        })
    }
}

impl FromIterator<Family> for Families {
    fn from_iter<I: IntoIterator<Item = Family>>(families: I) -> Families {
        let mut set = Families::NONE;
        families.into_iter().for_each(|family| set.insert(family));
        set
    }
}

impl From<Vec<Family>> for Families {
    fn from(families: Vec<Family>) -> Families {
        families.into_iter().collect()
    }
}

impl From<Families> for Vec<Family> {
    fn from(families: Families) -> Vec<Family> {
        families.iter().collect()
    }
}

impl fmt::Debug for Families {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}
