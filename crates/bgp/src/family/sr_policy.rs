//! Segment routing policies (RFC 9830). The key is all of the NLRI but its length.

use super::{
    Codec, Family, Field, Flaw, Framing, OwnAttribute, Spec,
    parts::{self, Kind::*, Part},
};
use crate::{
    Attributes, NO_ADVERTISE, OpaquePayload, Reader, Verdict,
    attributes::wire::{self, OPTIONAL, TRANSITIVE, code, words},
    nlri::NextHop,
};

pub(super) const IPV4: Spec = Spec {
    name: "ipv4-sr-policy",
    afi: 1,
    safi: 73,
    next_hop: NextHop::EITHER,
    codec: Some(&SrPolicy {
        len: 12,
        example: "distinguisher=1,color=100,endpoint=192.0.2.1",
    }),
};

pub(super) const IPV6: Spec = Spec {
    name: "ipv6-sr-policy",
    afi: 2,
    safi: 73,
    next_hop: NextHop::EITHER,
    codec: Some(&SrPolicy {
        len: 24,
        example: "distinguisher=1,color=100,endpoint=2001:db8::1",
    }),
};

const KEY: [Part; 3] = [
    ("distinguisher", Number(4)),
    ("color", Number(4)),
    ("endpoint", LastAddress),
];
/// The type and subtype of a route target that names an IPv4 address.
const HEAD_END: u64 = 0x0102;

/// Section 4.2.1: it must say which head end it is for, and have a path.
fn is_acceptable(
    mut extended_communities: impl Iterator<Item = u64>,
    mut communities: impl Iterator<Item = u32>,
    tunnels: &[u8],
) -> bool {
    let has_head_end = extended_communities.any(|it| it >> 48 == HEAD_END)
        || communities.any(|it| it == NO_ADVERTISE);
    has_head_end && !tunnels.is_empty()
}

fn came_acceptable(field: Field<'_>) -> bool {
    let value = |code| field.attribute(code).unwrap_or_default();
    let extended = value(code::EXTENDED_COMMUNITIES).as_chunks().0.iter();
    is_acceptable(
        extended.copied().map(u64::from_be_bytes),
        words(value(code::COMMUNITIES)),
        value(code::TUNNEL_ENCAPSULATION),
    )
}

impl Attributes {
    /// Whether a route of `family` is still valid with what filters and policies have left of its attributes.
    #[inline]
    pub fn suffice_for(&self, family: Family) -> bool {
        let tunnels = || wire::each(&self.others).find(|it| it.code == code::TUNNEL_ENCAPSULATION);
        !matches!(family, Family::Ipv4SrPolicy | Family::Ipv6SrPolicy)
            || is_acceptable(
                self.extended_communities.iter().copied(),
                self.communities.iter().copied(),
                tunnels().map_or(&[], |it| it.value),
            )
    }
}

struct SrPolicy {
    len: usize,
    example: &'static str,
}

impl Codec for SrPolicy {
    fn framing(&self) -> Framing {
        Framing::Bits
    }

    fn read(
        &self,
        reader: &mut Reader<'_>,
        field: Field<'_>,
        key: &mut Vec<u8>,
    ) -> Result<OpaquePayload, Flaw> {
        let bits = usize::from(reader.u8().ok_or(Flaw::Unbounded)?);
        let body = reader.bytes(bits.div_ceil(8)).ok_or(Flaw::Unbounded)?;
        (bits == 8 * self.len).then_some(()).ok_or(Flaw::BadKey)?;
        key.extend_from_slice(body);
        let is_valid = field.is_withdrawal || came_acceptable(field);
        is_valid
            .then(OpaquePayload::default)
            .ok_or(Flaw::BadPayload)
    }

    fn write(&self, key: &[u8], _: &[u8], out: &mut Vec<u8>) {
        out.push((8 * key.len()) as u8);
        out.extend_from_slice(key);
    }

    fn wire_len(&self, key: &[u8], _: &[u8]) -> usize {
        1 + key.len()
    }

    fn show(&self, key: &[u8]) -> Option<String> {
        parts::show(&KEY, key)
    }

    fn parse(&self, text: &str) -> Option<Vec<u8>> {
        parts::parse(&KEY, text).filter(|key| key.len() == self.len)
    }

    /// Its path is a tunnel without an egress endpoint, which would be invalid in other families.
    fn own_attribute(&self) -> Option<OwnAttribute> {
        Some(OwnAttribute {
            code: code::TUNNEL_ENCAPSULATION,
            flags: OPTIONAL | TRANSITIVE,
            is_valid: crate::update::is_sr_policy,
            if_malformed: Verdict::Withdraw,
        })
    }

    fn example(&self) -> &'static str {
        self.example
    }
}
