//! Flow specifications (RFC 8955, RFC 8956). The key is all of the NLRI but its length, without the bits that a receiver must ignore.
//!
//! ```text
//! | length: 1, or from 240 on 2 | route distinguisher, in a VPN | type | component | type | component ... |
//! ```
//!
//! Every component is checked, as some routers reset their session over a bad one. In the text, `&` and `|`
//! join a component's terms, and `/2` follows a value that is written in two bytes but needs only one.

mod component;

use self::component::{
    DESTINATION, DSCP, FRAGMENT, NAMES, SOURCE, TCP_FLAGS, highest, parse_terms, push_conforming,
    show_terms, terms,
};
use super::{
    Codec, Family, Field, Flaw, Framing, Respelling, Spec,
    parts::{self, number},
};
use crate::{OpaquePayload, Prefix, Reader, RouteDistinguisher, nlri::NextHop};

pub(super) const IPV4: Spec = spec("ipv4-flowspec", &Flowspec::<1, 0>);
pub(super) const IPV6: Spec = spec("ipv6-flowspec", &Flowspec::<2, 0>);
pub(super) const VPNV4: Spec = spec("vpnv4-flowspec", &Flowspec::<1, 8>);
pub(super) const VPNV6: Spec = spec("vpnv6-flowspec", &Flowspec::<2, 8>);

const fn spec<const AFI: u16, const RD_LEN: usize>(
    name: &'static str,
    codec: &'static Flowspec<AFI, RD_LEN>,
) -> Spec {
    Spec {
        name,
        afi: AFI,
        safi: if RD_LEN == 0 { 133 } else { 134 },
        next_hop: NextHop::OPTIONAL,
        codec: Some(codec),
    }
}

/// From here on a length takes two bytes.
const LONG: usize = 0xf0;
/// FRR has room for so many terms in a component, and resets its session over longer ones.
const MOST_SIMPLE_TERMS: usize = 5;

struct Flowspec<const AFI: u16, const RD_LEN: usize>;

impl<const AFI: u16, const RD_LEN: usize> Flowspec<AFI, RD_LEN> {
    const VERSION: Family = if AFI == 1 { Family::Ipv4 } else { Family::Ipv6 };

    /// A prefix, and how many of its first bits are not matched (RFC 8956 section 3.1).
    fn read_prefix(reader: &mut Reader<'_>) -> Option<(Prefix, u8)> {
        let len = reader.u8()?;
        let offset = if AFI == 1 { 0 } else { reader.u8()? };
        (offset < len && len <= 128 || (offset, len) == (0, 0)).then_some(())?;
        let pattern = reader.bytes(usize::from(len - offset).div_ceil(8))?;
        let bits = (pattern.iter().rev()).fold(0, |bits, &it| bits >> 8 | u128::from(it) << 120);
        Some((
            Prefix::from_bits(Self::VERSION, bits >> offset, len)?,
            offset,
        ))
    }

    fn parse_prefix(text: &str, out: &mut Vec<u8>) -> Option<()> {
        let (prefix, offset) = text.split_once('@').unwrap_or((text, "0"));
        let prefix = (prefix.parse::<Prefix>().ok()).filter(|it| it.family() == Self::VERSION)?;
        let offset = offset
            .parse::<u8>()
            .ok()
            .filter(|&it| it == 0 || AFI == 2)?;
        let pattern = prefix.bits().checked_shl(offset.into())?.to_be_bytes();
        out.push(prefix.len());
        out.extend((AFI == 2).then_some(offset));
        out.extend(&pattern[..usize::from(prefix.len().checked_sub(offset)?).div_ceil(8)]);
        Some(())
    }

    /// The type and the bytes of each component, if there are some and all are valid (RFC 8955 section 4.2).
    fn components(key: &[u8]) -> Option<Vec<(u8, &[u8])>> {
        let (mut reader, mut all) = (Reader::new(key.get(RD_LEN..)?), Vec::<(u8, _)>::new());
        while let Some(kind) = reader.u8() {
            let last = all.last().map_or(0, |it| it.0);
            (last < kind && kind <= FRAGMENT + u8::from(AFI == 2)).then_some(())?;
            let start = reader.rest();
            let widest = match kind {
                DESTINATION | SOURCE => Self::read_prefix(&mut reader).map(|_| 0)?,
                _ => terms(&mut reader)?.iter().map(|it| it.1.len()).max()?,
            };
            (!matches!((kind, widest), (TCP_FLAGS, 3..) | (DSCP | FRAGMENT, 2..))).then_some(())?;
            all.push((kind, &start[..start.len() - reader.rest().len()]));
        }
        (!all.is_empty()).then_some(all)
    }

    /// Whether a component is a prefix, or has its terms as they may be sent.
    fn conforms(&(kind, bytes): &(u8, &[u8])) -> bool {
        let mut conforming = Vec::new();
        kind <= SOURCE
            || push_conforming(&mut conforming, kind, Self::VERSION, bytes).is_some()
                && conforming == bytes
    }

    /// What the key would not show of one component's text.
    fn mistake_in_text(component: &str) -> Option<String> {
        if component.ends_with(['&', '|']) {
            return Some(format!("`{component}` lacks a test after its last sign"));
        }
        let (prefix, offset) = component.split_once('=')?.1.split_once('@')?;
        let first_bit = prefix.parse::<Prefix>().ok()?.bits().leading_zeros();
        (first_bit < offset.parse().ok()?)
            .then(|| format!("`{component}` has bits set before its offset, which match anything"))
    }

    fn mistake_in_terms(component @ &(kind, bytes): &(u8, &[u8])) -> Option<String> {
        let name = NAMES[usize::from(kind) - 1];
        let highest = (kind > SOURCE).then(|| highest(kind, Self::VERSION))?;
        let mut values = terms(&mut Reader::new(bytes))?.into_iter();
        if values.any(|(_, value)| number(value) & !highest != 0) {
            return Some(match kind {
                TCP_FLAGS | FRAGMENT => format!("`{name}` has only the bits {highest:#04x}"),
                _ => format!("`{name}` is at most {highest}"),
            });
        }
        (!Self::conforms(component))
            .then(|| format!("`{name}` is wider than its field, or has reserved bits set"))
    }
}

impl<const AFI: u16, const RD_LEN: usize> Codec for Flowspec<AFI, RD_LEN> {
    fn framing(&self) -> Framing {
        Framing::Variable
    }

    fn read(
        &self,
        reader: &mut Reader<'_>,
        _: Field<'_>,
        key: &mut Vec<u8>,
    ) -> Result<OpaquePayload, Flaw> {
        let mut len = usize::from(reader.u8().ok_or(Flaw::Unbounded)?);
        if len >= LONG {
            len = (len - LONG) << 8 | usize::from(reader.u8().ok_or(Flaw::Unbounded)?);
        }
        let body = reader.bytes(len).ok_or(Flaw::Unbounded)?;
        let components = Self::components(body).ok_or(Flaw::BadKey)?;
        key.extend_from_slice(&body[..RD_LEN]);
        for (kind, bytes) in components {
            key.push(kind);
            match (kind, bytes.split_at_checked(AFI.into())) {
                // RFC 8955 section 4.2.2.1: as in RFC 4271, trailing bits are irrelevant. After an
                // offset they stay, because GoBGP 3.10 writes the whole prefix there.
                (DESTINATION | SOURCE, Some((head @ (&[len] | &[len, 0]), pattern))) => {
                    key.extend_from_slice(head);
                    parts::push_masked(key, pattern, len);
                }
                (DESTINATION | SOURCE, _) => key.extend_from_slice(bytes),
                _ => push_conforming(key, kind, Self::VERSION, bytes).ok_or(Flaw::BadKey)?,
            }
        }
        Ok(OpaquePayload::default())
    }

    fn respelling(&self, nlri: &[u8], key: &[u8]) -> Option<Respelling> {
        let body = nlri.get(1 + usize::from(usize::from(*nlri.first()?) >= LONG)..)?;
        let components = (body != key).then(|| Self::components(body))??;
        Some(match components.iter().all(Self::conforms) {
            true => Respelling::Prefixes,
            false => Respelling::Terms,
        })
    }

    fn mistake(&self, text: &str, key: &[u8]) -> Option<String> {
        let Some(components) = Self::components(key) else {
            return Some("these bytes are no valid rule".into());
        };
        (text.split(',').find_map(Self::mistake_in_text))
            .or_else(|| components.iter().find_map(Self::mistake_in_terms))
    }

    fn write(&self, key: &[u8], _: &[u8], out: &mut Vec<u8>) {
        out.extend((key.len() >= LONG).then_some((LONG | key.len() >> 8) as u8));
        out.push(key.len() as u8);
        out.extend_from_slice(key);
    }

    fn wire_len(&self, key: &[u8], _: &[u8]) -> usize {
        1 + usize::from(key.len() >= LONG) + key.len()
    }

    fn show(&self, key: &[u8]) -> Option<String> {
        let rd = RouteDistinguisher::of_key(key).filter(|_| self.has_rd());
        let mut texts = Vec::from_iter(rd.map(|it| format!("rd={it}")));
        for (kind, bytes) in Self::components(key)? {
            let value = match kind {
                DESTINATION | SOURCE => match Self::read_prefix(&mut Reader::new(bytes))? {
                    (prefix, 0) => prefix.to_string(),
                    (prefix, offset) => format!("{prefix}@{offset}"),
                },
                _ => show_terms(kind, bytes)?,
            };
            texts.push(format!("{}={value}", NAMES[usize::from(kind) - 1]));
        }
        Some(texts.join(","))
    }

    fn parse(&self, text: &str) -> Option<Vec<u8>> {
        let numbered = text.split(',').map(|part| match part.split_once('=')? {
            ("rd", value) => Some((0, value)),
            (name, value) => Some((NAMES.iter().position(|&it| it == name)? as u8 + 1, value)),
        });
        let (mut numbered, mut key) = (numbered.collect::<Option<Vec<_>>>()?, Vec::new());
        numbered.sort_unstable();
        (numbered.iter().filter(|it| it.0 == 0).count() == RD_LEN / 8).then_some(())?;
        for (kind, value) in numbered {
            key.extend((kind > 0).then_some(kind));
            match kind {
                0 => key.extend(RouteDistinguisher::parse(value)?.0.to_be_bytes()),
                DESTINATION | SOURCE => Self::parse_prefix(value, &mut key)?,
                _ => parse_terms(kind, value, &mut key)?,
            }
        }
        Self::components(&key).is_some().then_some(key)
    }

    fn example(&self) -> &'static str {
        match (AFI, RD_LEN) {
            (1, 0) => "dst=192.0.2.0/24,proto=6,dport=80|443",
            (1, _) => "rd=65000:1,dst=192.0.2.0/24,proto=6,dport=80|443",
            (_, 0) => "dst=2001:db8::/32,proto=6,dport=80|443",
            _ => "rd=65000:1,dst=2001:db8::/32,proto=6,dport=80|443",
        }
    }

    fn has_rd(&self) -> bool {
        RD_LEN > 0
    }

    /// The destination, unless some of its first bits are left open.
    fn prefix(&self, key: &[u8]) -> Option<Prefix> {
        let mut reader = Reader::new(key.get(RD_LEN..)?.strip_prefix(&[DESTINATION])?);
        let (prefix, offset) = Self::read_prefix(&mut reader)?;
        (offset == 0).then_some(prefix)
    }

    /// Rules have no types on the wire. These let policy keep a valid rule from routers that cannot read it.
    fn route_type(&self, key: &[u8]) -> Option<u8> {
        let is_complex = |&(kind, bytes): &(u8, &[u8])| match kind {
            DESTINATION | SOURCE => {
                Self::read_prefix(&mut Reader::new(bytes)).is_some_and(|it| it.1 > 0)
            }
            _ => terms(&mut Reader::new(bytes)).is_some_and(|it| it.len() > MOST_SIMPLE_TERMS),
        };
        Some(1 + u8::from(key.len() >= LONG || Self::components(key)?.iter().any(is_complex)))
    }

    fn route_type_name(&self, number: u8) -> Option<&'static str> {
        ["simple-rule", "complex-rule"]
            .get(usize::from(number).checked_sub(1)?)
            .copied()
    }

    fn packing_class(&self, key: &[u8]) -> u8 {
        self.route_type(key).map_or(0, |number| number - 1)
    }

    fn is_urgent(&self, _: &[u8]) -> bool {
        true
    }
}
