//! The key of a route of any family, for commands, logs and messages between nodes.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use super::{Format, Ipv4Prefix, Ipv6Prefix, Opaque, OpaqueKey};
use crate::{Family, Prefix};

/// A key together with its family.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Key {
    /// Of IPv4 unicast.
    Ipv4(Ipv4Prefix),
    /// Of IPv6 unicast.
    Ipv6(Ipv6Prefix),
    /// Of any other family.
    Opaque(OpaqueKey),
}

/// Text that names no route.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct BadKey(String);

impl fmt::Display for BadKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let BadKey(text) = self;
        let named = text.split(':').next().and_then(Family::from_name);
        match named.and_then(OpaqueKey::example) {
            Some(example) => write!(f, "`{text}` is not a route such as {example}"),
            None => write!(
                f,
                "`{text}` is not a prefix such as 192.0.2.0/24, 2001:db8::/32 or 65000:1:10.0.0.0/24"
            ),
        }
    }
}

impl Key {
    /// Its family.
    #[inline]
    pub fn family(&self) -> Family {
        match self {
            Key::Ipv4(_) => Family::Ipv4,
            Key::Ipv6(_) => Family::Ipv6,
            Key::Opaque(key) => key.family(),
        }
    }

    /// The IP prefix in it, if there is one.
    pub fn prefix(&self) -> Option<Prefix> {
        match self {
            &Key::Ipv4(key) => Some(key.into()),
            &Key::Ipv6(key) => Some(key.into()),
            Key::Opaque(key) => Opaque::prefix(key),
        }
    }

    /// The default route of IPv4 or IPv6 unicast. Other families have none.
    pub fn default_route(family: Family) -> Option<Key> {
        match family {
            Family::Ipv4 => Some(Key::Ipv4(Ipv4Prefix::default())),
            Family::Ipv6 => Some(Key::Ipv6(Ipv6Prefix::default())),
            _ => None,
        }
    }

    /// Whether it is that.
    #[inline]
    pub fn is_default_route(&self) -> bool {
        Key::default_route(self.family()).as_ref() == Some(self)
    }

    /// The key inside, if it is of this format.
    pub fn of<F: Format>(&self) -> Option<F::Key> {
        F::key_in(self)
    }

    /// This key, and then the same with each shorter prefix: the candidates for a longest match.
    pub fn covering(&self) -> Vec<Key> {
        let shorter = self.prefix().into_iter().flat_map(|own| {
            let lens = (0..own.len()).rev();
            lens.filter_map(move |len| Prefix::from_bits(own.family(), own.bits(), len))
        });
        let keys = shorter.filter_map(|prefix| match self {
            Key::Opaque(key) => key.with_prefix(prefix).map(Key::Opaque),
            _ => Some(prefix.into()),
        });
        [self.clone()].into_iter().chain(keys).collect()
    }

    /// Whether `other` is this key, or differs only by a prefix that lies inside this one's.
    pub fn contains(&self, other: &Key) -> bool {
        let prefixes = self.prefix().zip(other.prefix());
        prefixes.is_none_or(|(outer, inner)| outer.contains(inner))
            && other.covering().contains(self)
    }
}

impl From<Ipv4Prefix> for Key {
    fn from(key: Ipv4Prefix) -> Key {
        Key::Ipv4(key)
    }
}

impl From<Ipv6Prefix> for Key {
    fn from(key: Ipv6Prefix) -> Key {
        Key::Ipv6(key)
    }
}

impl From<OpaqueKey> for Key {
    fn from(key: OpaqueKey) -> Key {
        Key::Opaque(key)
    }
}

impl From<Prefix> for Key {
    fn from(prefix: Prefix) -> Key {
        let ipv6 = |_| Key::Ipv6(Ipv6Prefix::masked(prefix.bits(), prefix.len()));
        prefix.try_into().map_or_else(ipv6, Key::Ipv4)
    }
}

impl FromStr for Key {
    type Err = BadKey;

    fn from_str(text: &str) -> Result<Key, BadKey> {
        // An IPv6 prefix can look like a VPN route, and wins. The name of its family tells the other.
        let unicast = text.parse::<Prefix>().ok().map(Key::from);
        let key = unicast.or_else(|| OpaqueKey::parse(text).map(Key::Opaque));
        key.ok_or_else(|| BadKey(text.to_owned()))
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Key::Ipv4(key) => key.fmt(f),
            Key::Ipv6(key) => key.fmt(f),
            Key::Opaque(key) => key.fmt(f),
        }
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
