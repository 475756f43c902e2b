//! Keys that are a row of simple parts: how long each is, and its text, as in `rd=65000:1,tag=0`.

use std::net::IpAddr;

use crate::{Reader, RouteDistinguisher};

/// A part's name in the text, and what it holds.
pub(super) type Part = (&'static str, Kind);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    Rd,
    /// Of so many bytes, up to four.
    Number(usize),
    /// An Ethernet segment identifier.
    Esi,
    /// A length of 48 bits, and a MAC address.
    Mac,
    /// A length in bits, and an IP address.
    Address,
    /// The same, or a length of zero, which the text leaves out.
    OptionalAddress,
    /// An IP address that fills the rest.
    LastAddress,
    /// The length of a prefix, and an IP address that fills the rest.
    LastPrefix,
}

impl Kind {
    /// The bytes of one part, if they are valid.
    #[inline]
    fn read<'a>(self, reader: &mut Reader<'a>) -> Option<&'a [u8]> {
        let len = match (self, reader.rest()) {
            (Kind::Rd, _) => 8,
            (Kind::Number(len), _) => len,
            (Kind::Esi, _) => 10,
            (Kind::Mac, [48, ..]) => 7,
            (Kind::OptionalAddress, [0, ..]) => 1,
            (Kind::Address | Kind::OptionalAddress, [bits @ (32 | 128), ..]) => {
                1 + usize::from(bits / 8)
            }
            (Kind::LastAddress, rest) if matches!(rest.len(), 4 | 16) => rest.len(),
            (Kind::LastPrefix, [bits, rest @ ..])
                if matches!(rest.len(), 4 | 16) && usize::from(*bits) <= 8 * rest.len() =>
            {
                1 + rest.len()
            }
            _ => return None,
        };
        reader.bytes(len)
    }

    fn show(self, bytes: &[u8]) -> Option<String> {
        let with_colons = |bytes: &[u8]| Vec::from_iter(bytes.iter().map(|it| format!("{it:02x}")));
        Some(match self {
            Kind::Rd => RouteDistinguisher::of_key(bytes)?.to_string(),
            Kind::Number(_) => number(bytes).to_string(),
            Kind::Esi => with_colons(bytes).join(":"),
            Kind::Mac => with_colons(&bytes[1..]).join(":"),
            Kind::Address | Kind::OptionalAddress => address(&bytes[1..])?.to_string(),
            Kind::LastAddress => address(bytes)?.to_string(),
            Kind::LastPrefix => format!("{}/{}", address(&bytes[1..])?, bytes[0]),
        })
    }

    fn parse(self, text: &str) -> Option<Vec<u8>> {
        let with_colons = || -> Option<Vec<u8>> {
            (text.split(':').map(|it| u8::from_str_radix(it, 16).ok())).collect()
        };
        let octets = |text: &str| match text.parse().ok()? {
            IpAddr::V4(it) => Some(it.octets().to_vec()),
            IpAddr::V6(it) => Some(it.octets().to_vec()),
        };
        let after_len = |bytes: Vec<u8>| [vec![(8 * bytes.len()) as u8], bytes].concat();
        let bytes = match self {
            Kind::Rd => RouteDistinguisher::parse(text)?.0.to_be_bytes().to_vec(),
            Kind::Number(len) => {
                let value = text.parse::<u64>().ok().filter(|it| it >> (8 * len) == 0)?;
                value.to_be_bytes()[8 - len..].to_vec()
            }
            Kind::Esi => with_colons()?,
            Kind::Mac => after_len(with_colons()?),
            Kind::Address | Kind::OptionalAddress => after_len(octets(text)?),
            Kind::LastAddress => octets(text)?,
            Kind::LastPrefix => {
                let (address, bits) = text.split_once('/')?;
                [vec![bits.parse().ok()?], octets(address)?].concat()
            }
        };
        (self.read(&mut Reader::new(&bytes))?.len() == bytes.len()).then_some(bytes)
    }
}

/// The big-endian number in up to eight bytes.
pub(super) fn number(bytes: &[u8]) -> u64 {
    (bytes.iter()).fold(0, |value, &byte| value << 8 | u64::from(byte))
}

/// Appends an address without its bits after the first `len`, which are irrelevant (RFC 4271 section 4.3).
#[inline]
pub(super) fn push_masked(key: &mut Vec<u8>, address: &[u8], len: u8) {
    let (whole, rest) = address.split_at(address.len().min((len / 8).into()));
    key.extend_from_slice(whole);
    if let [partial, spare @ ..] = rest {
        key.push(partial & !(0xff >> (len % 8)));
        key.resize(key.len() + spare.len(), 0);
    }
}

/// The IP address that is so long.
pub(super) fn address(bytes: &[u8]) -> Option<IpAddr> {
    let ipv4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
    (ipv4.or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from))).ok()
}

/// Cuts `bytes` after these parts, if they begin with valid ones.
#[inline]
pub(super) fn split<'a>(parts: &[Part], bytes: &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
    let mut reader = Reader::new(bytes);
    for (_, kind) in parts {
        kind.read(&mut reader)?;
    }
    Some(bytes.split_at(bytes.len() - reader.rest().len()))
}

pub(super) fn show(parts: &[Part], bytes: &[u8]) -> Option<String> {
    let (mut reader, mut texts) = (Reader::new(bytes), Vec::new());
    for &(name, kind) in parts {
        match (kind, kind.read(&mut reader)?) {
            (Kind::OptionalAddress, [0]) => {}
            (_, value) => texts.push(format!("{name}={}", kind.show(value)?)),
        }
    }
    Some(texts.join(","))
}

/// The parts may be named in any order.
pub(super) fn parse(parts: &[Part], text: &str) -> Option<Vec<u8>> {
    let named = text.split(',').map(|it| it.split_once('='));
    let (mut named, mut bytes) = (named.collect::<Option<Vec<_>>>()?, Vec::new());
    for &(name, kind) in parts {
        match named.iter().position(|it| it.0 == name) {
            Some(at) => bytes.extend(kind.parse(named.remove(at).1)?),
            None => bytes.push((kind == Kind::OptionalAddress).then_some(0)?),
        }
    }
    named.is_empty().then_some(bytes)
}
