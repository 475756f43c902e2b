//! The address families that Stratus carries, and small sets of them.

use std::{fmt, net::IpAddr};

use serde::{Deserialize, Serialize};

const UNICAST: u8 = 1;

/// A unicast address family.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Family {
    /// IPv4 unicast.
    Ipv4,
    /// IPv6 unicast.
    Ipv6,
}

impl Family {
    /// Every family, in order.
    pub const ALL: [Family; 2] = [Family::Ipv4, Family::Ipv6];

    /// The family of an address.
    pub fn of(address: IpAddr) -> Family {
        match address {
            IpAddr::V4(_) => Family::Ipv4,
            IpAddr::V6(_) => Family::Ipv6,
        }
    }

    /// The family with these AFI and SAFI numbers, if we carry it.
    pub(crate) fn from_numbers(afi: u16, safi: u8) -> Option<Family> {
        Family::ALL
            .into_iter()
            .find(|family| (family.afi(), UNICAST) == (afi, safi))
    }

    pub(crate) fn afi(self) -> u16 {
        match self {
            Family::Ipv4 => 1,
            Family::Ipv6 => 2,
        }
    }

    /// AFI and SAFI side by side, as most messages have them.
    pub(crate) fn numbers(self) -> [u8; 3] {
        let [high, low] = self.afi().to_be_bytes();
        [high, low, UNICAST]
    }

    /// AFI and SAFI with one byte between them, as the rest have them.
    pub(crate) fn numbers_around(self, middle: u8) -> [u8; 4] {
        let [high, low, safi] = self.numbers();
        [high, low, middle, safi]
    }

    /// The length of a host prefix.
    #[inline]
    pub const fn max_len(self) -> u8 {
        match self {
            Family::Ipv4 => 32,
            Family::Ipv6 => 128,
        }
    }
}

impl fmt::Display for Family {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Family::Ipv4 => "ipv4",
            Family::Ipv6 => "ipv6",
        })
    }
}

/// A set of families. It is serialised as a list.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<Family>", into = "Vec<Family>")]
pub struct Families(u8);

impl Families {
    /// No family.
    pub const NONE: Families = Families(0);
    /// Every family.
    pub const ALL: Families = Families(0b11);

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

    /// The families in the set, in order.
    pub fn iter(self) -> impl Iterator<Item = Family> + Clone {
        Family::ALL.into_iter().filter(move |&f| self.contains(f))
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
