//! VPN-IPv4 (RFC 4364 section 4.3.4, RFC 8277 section 2.2): the key is a route distinguisher and a
//! prefix, and the payload is one label.
//!
//! ```text
//! | length in bits | label: 3 | route distinguisher: 8 | prefix: 0 to 4 |
//! ```
//!
//! We do not offer the Multiple Labels capability, so there is exactly one label, whatever its
//! bottom-of-stack bit says. In a withdrawal it may hold anything (RFC 8277 section 2.4).

use std::{fmt, net::Ipv4Addr};

use serde::{Deserialize, Serialize};

use super::{
    Format, Ipv4Prefix, Payload,
    next_hop::{Ipv4Address, VpnAddress},
};
use crate::{Family, Prefix, Reader};

/// The label and the route distinguisher, which count in the NLRI's length.
const HEAD_BITS: u8 = 24 + 64;

/// The format of VPN-IPv4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Vpnv4;

impl Format for Vpnv4 {
    const FAMILY: Family = Family::Vpnv4;
    type Key = VpnPrefix;
    type Payload = Label;
    type NextHop = VpnAddress<Ipv4Address>;

    #[inline]
    fn read(reader: &mut Reader<'_>) -> Option<(VpnPrefix, Label)> {
        let len = reader.u8()?.checked_sub(HEAD_BITS)?;
        let label = Label::read(reader)?;
        let rd = RouteDistinguisher(u64::from_be_bytes(reader.array()?));
        let prefix = Ipv4Prefix::read_address(len, reader)?;
        Some((VpnPrefix::new(rd, prefix), label))
    }

    #[inline]
    fn write(key: &VpnPrefix, label: Label, out: &mut Vec<u8>) {
        let end = out.len() + Vpnv4::wire_len(key, label);
        out.push(HEAD_BITS + key.len);
        label.write(out);
        out.extend_from_slice(&key.rd.to_be_bytes());
        out.extend_from_slice(&key.bits.to_be_bytes());
        out.truncate(end);
    }

    #[inline]
    fn wire_len(key: &VpnPrefix, _: Label) -> usize {
        1 + usize::from(HEAD_BITS + key.len).div_ceil(8)
    }

    #[inline]
    fn heap_bytes(_: &VpnPrefix) -> usize {
        0
    }

    #[inline]
    fn prefix(key: &VpnPrefix) -> Option<Prefix> {
        Some(key.prefix().into())
    }
}

/// A label field. All but its bottom-of-stack bit is passed on as it came, since it may be part of
/// an SRv6 SID.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Label(pub [u8; 3]);

impl Label {
    /// The low 20 bits of `value`, at the bottom of the stack.
    pub fn new(value: u32) -> Label {
        let [_, field @ ..] = (value << 4 | 1).to_be_bytes();
        Label(field)
    }
}

impl Payload for Label {
    const WITHDRAWN: Label = Label([0x80, 0, 0]);

    /// RFC 8277 section 2.2. Without the bit, a router that follows RFC 3107 reads on for more labels.
    #[inline]
    fn announced(self) -> Label {
        let Label([high, middle, low]) = self;
        Label([high, middle, low | 1])
    }

    #[inline]
    fn read(reader: &mut Reader<'_>) -> Option<Label> {
        reader.array().map(Label)
    }

    #[inline]
    fn write(self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.0);
    }

    fn labels(self) -> Vec<u32> {
        let Label([high, middle, low]) = self;
        vec![u32::from_be_bytes([0, high, middle, low]) >> 4]
    }
}

/// Eight bytes that keep equal prefixes of different VPNs apart (RFC 4364 section 4.2).
///
/// It is written `65000:1` or `192.0.2.1:1`. A small AS number in the four-byte type is marked, as
/// in `65000L:1`, and a type that the RFC does not define is written in hex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RouteDistinguisher(pub u64);

impl RouteDistinguisher {
    fn parse(text: &str) -> Option<RouteDistinguisher> {
        if let Some(hex) = text.strip_prefix("0x") {
            return u64::from_str_radix(hex, 16).ok().map(RouteDistinguisher);
        }
        let (administrator, number) = text.split_once(':')?;
        if let Ok(asn) = administrator.parse::<u16>() {
            let number: u32 = number.parse().ok()?;
            return Some(RouteDistinguisher(u64::from(asn) << 32 | u64::from(number)));
        }
        let (kind, wide) = match administrator.parse::<Ipv4Addr>() {
            Ok(address) => (1, address.to_bits()),
            Err(_) => (2, administrator.trim_end_matches('L').parse().ok()?),
        };
        let number: u16 = number.parse().ok()?;
        Some(RouteDistinguisher(
            kind << 48 | u64::from(wide) << 16 | u64::from(number),
        ))
    }
}

impl fmt::Display for RouteDistinguisher {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let RouteDistinguisher(all) = *self;
        let (wide, number) = ((all >> 16) as u32, all as u16);
        match all >> 48 {
            0 => write!(f, "{}:{}", all >> 32, all as u32),
            1 => write!(f, "{}:{number}", Ipv4Addr::from(wide)),
            2 if wide > u16::MAX.into() => write!(f, "{wide}:{number}"),
            2 => write!(f, "{wide}L:{number}"),
            _ => write!(f, "{all:#018x}"),
        }
    }
}

/// A route distinguisher and an IPv4 prefix, written `65000:1:10.0.0.0/24`.
///
/// It is packed, so that the fields beside it in a table need no padding.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(into = "(u64, Ipv4Prefix)", from = "(u64, Ipv4Prefix)")]
#[repr(C, packed)]
pub struct VpnPrefix {
    rd: u64,
    bits: u32,
    len: u8,
}

impl VpnPrefix {
    /// The key of `prefix` under `rd`.
    #[inline]
    pub fn new(RouteDistinguisher(rd): RouteDistinguisher, prefix: Ipv4Prefix) -> VpnPrefix {
        let (bits, len) = (prefix.bits(), prefix.len());
        VpnPrefix { rd, bits, len }
    }

    /// Its route distinguisher.
    #[inline]
    pub fn rd(self) -> RouteDistinguisher {
        RouteDistinguisher(self.rd)
    }

    /// Its prefix.
    #[inline]
    pub fn prefix(self) -> Ipv4Prefix {
        Ipv4Prefix::masked(self.bits, self.len)
    }

    pub(super) fn parse(text: &str) -> Option<VpnPrefix> {
        let (rd, prefix) = text.rsplit_once(':')?;
        let prefix = prefix.parse::<Prefix>().ok()?.try_into().ok()?;
        Some(VpnPrefix::new(RouteDistinguisher::parse(rd)?, prefix))
    }
}

impl From<VpnPrefix> for (u64, Ipv4Prefix) {
    fn from(key: VpnPrefix) -> Self {
        (key.rd, key.prefix())
    }
}

impl From<(u64, Ipv4Prefix)> for VpnPrefix {
    fn from((rd, prefix): (u64, Ipv4Prefix)) -> VpnPrefix {
        VpnPrefix::new(RouteDistinguisher(rd), prefix)
    }
}

impl fmt::Display for VpnPrefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.rd(), self.prefix())
    }
}
