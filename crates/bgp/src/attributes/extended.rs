//! Extended communities as text.

use std::{fmt, net::Ipv4Addr};

/// The eight bytes of an extended community, in network order. No two are shown alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExtendedCommunity(pub u64);

impl ExtendedCommunity {
    /// Whether it may leave the AS with the route that brought it (RFC 4360 sections 2 and 6).
    #[inline]
    pub fn is_transitive(self) -> bool {
        self.0 & 0x40 << 56 == 0
    }
}

/// Route targets and origins (RFC 4360, RFC 5668) go by name, and all others in hexadecimal.
impl fmt::Display for ExtendedCommunity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ExtendedCommunity(value) = *self;
        let [kind, subtype, ..] = value.to_be_bytes();
        let name = if subtype == 2 { "rt" } else { "ro" };
        let (wide, short) = ((value >> 16) as u32, value as u16);
        match (kind, subtype) {
            (0, 2 | 3) => write!(f, "{name}:{}:{}", (value >> 32) as u16, value as u32),
            (1, 2 | 3) => write!(f, "{name}:{}:{short}", Ipv4Addr::from(wide)),
            // As in a route distinguisher, `L` marks four bytes that hold a small AS number.
            (2, 2 | 3) if wide <= 0xffff => write!(f, "{name}:{wide}L:{short}"),
            (2, 2 | 3) => write!(f, "{name}:{wide}:{short}"),
            _ => write!(f, "{value:#018x}"),
        }
    }
}
