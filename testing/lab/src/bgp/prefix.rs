//! Prefixes of both families, and their form on the wire (RFC 4271 section 4.3).

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use anyhow::{Result, ensure};

use super::{number, take};

/// An address prefix, with no bits set beyond its length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Prefix {
    octets: [u8; 16],
    pub(crate) length: u8,
    pub(crate) ipv6: bool,
}

impl Prefix {
    /// `bits` holds the address from its most significant bit down, in either family.
    pub(crate) fn new(bits: u128, length: u8, ipv6: bool) -> Self {
        let mask = !u128::MAX.checked_shr(length.into()).unwrap_or(0);
        Self {
            octets: (bits & mask).to_be_bytes(),
            length,
            ipv6,
        }
    }

    pub(crate) fn of(address: IpAddr, length: u8) -> Self {
        match address {
            IpAddr::V4(address) => Self::new(u128::from(address.to_bits()) << 96, length, false),
            IpAddr::V6(address) => Self::new(address.to_bits(), length, true),
        }
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.length);
        out.extend(&self.octets[..usize::from(self.length.div_ceil(8))]);
    }

    /// With `ids`, each prefix follows its path id, which is added there.
    pub(super) fn decode_all(
        mut bytes: &[u8],
        ipv6: bool,
        out: &mut Vec<Self>,
        mut ids: Option<&mut Vec<u32>>,
    ) -> Result<()> {
        while !bytes.is_empty() {
            if let Some(ids) = &mut ids {
                ids.push(number(&mut bytes, 4)?);
            }
            let length = number(&mut bytes, 1)? as u8;
            ensure!(
                length <= if ipv6 { 128 } else { 32 },
                "a prefix is {length} bits long"
            );
            let given = take(&mut bytes, length.div_ceil(8).into())?;
            let mut octets = [0; 16];
            octets[..given.len()].copy_from_slice(given);
            out.push(Self::new(u128::from_be_bytes(octets), length, ipv6));
        }
        Ok(())
    }
}

/// A prefix, and its path id on a session that has them (RFC 7911 section 3).
#[derive(Clone, Copy)]
pub(crate) struct Nlri {
    pub(crate) prefix: Prefix,
    pub(crate) path_id: Option<u32>,
}

impl From<Prefix> for Nlri {
    fn from(prefix: Prefix) -> Self {
        let path_id = None;
        Self { prefix, path_id }
    }
}

impl fmt::Display for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bits = u128::from_be_bytes(self.octets);
        if self.ipv6 {
            write!(f, "{}/{}", Ipv6Addr::from_bits(bits), self.length)
        } else {
            write!(
                f,
                "{}/{}",
                Ipv4Addr::from_bits((bits >> 96) as u32),
                self.length
            )
        }
    }
}
