//! BGP-LS (RFC 9552). The key is the NLRI's type and body.
//!
//! Section 8.2.2 lets a reflector check lengths, but no meanings. Unknown types and TLVs are passed on.

use super::{Codec, Field, Flaw, Framing, OwnAttribute, Spec};
use crate::{
    OpaquePayload, Reader, Verdict,
    attributes::wire::{OPTIONAL, code},
    nlri::{NextHop, parse_hex, show_hex},
};

pub(super) const LINK_STATE: Spec = Spec {
    name: "bgp-ls",
    afi: 16388,
    safi: 71,
    next_hop: NextHop::EITHER,
    codec: Some(&LinkState),
};

/// From type 1 on. Each has a protocol, an identifier of eight bytes, and TLVs.
const TYPES: [&str; 4] = ["node", "link", "ipv4-prefix", "ipv6-prefix"];
/// The local and the remote node, each of which holds TLVs.
const NODE_DESCRIPTORS: [u16; 2] = [256, 257];

/// Whether `bytes` are whole TLVs, each of which `is_valid`.
fn are_tlvs(bytes: &[u8], is_valid: impl Fn(u16, &[u8]) -> bool) -> bool {
    let mut reader = Reader::new(bytes);
    while !reader.is_empty() {
        let header = reader.u16().zip(reader.u16());
        let tlv = header.and_then(|(kind, len)| Some((kind, reader.bytes(len.into())?)));
        if !tlv.is_some_and(|(kind, value)| is_valid(kind, value)) {
            return false;
        }
    }
    true
}

struct LinkState;

impl Codec for LinkState {
    fn framing(&self) -> Framing {
        Framing::WideTyped
    }

    fn read(
        &self,
        reader: &mut Reader<'_>,
        _: Field<'_>,
        key: &mut Vec<u8>,
    ) -> Result<OpaquePayload, Flaw> {
        let (kind, len) = reader.u16().zip(reader.u16()).ok_or(Flaw::Unbounded)?;
        let body = reader.bytes(len.into()).ok_or(Flaw::Unbounded)?;
        let is_valid =
            |kind, value: &[u8]| !NODE_DESCRIPTORS.contains(&kind) || are_tlvs(value, |_, _| true);
        if matches!(kind, 1..=4) && !body.get(9..).is_some_and(|it| are_tlvs(it, is_valid)) {
            return Err(Flaw::BadKey);
        }
        key.extend(kind.to_be_bytes());
        key.extend_from_slice(body);
        Ok(OpaquePayload::default())
    }

    fn write(&self, key: &[u8], _: &[u8], out: &mut Vec<u8>) {
        if let Some((kind, body)) = key.split_first_chunk::<2>() {
            out.extend(kind);
            out.extend((body.len() as u16).to_be_bytes());
            out.extend_from_slice(body);
        }
    }

    fn wire_len(&self, key: &[u8], _: &[u8]) -> usize {
        key.len() + 2
    }

    fn show(&self, key: &[u8]) -> Option<String> {
        let (kind, body) = key.strip_prefix(&[0])?.split_first()?;
        let name = TYPES.get(usize::from(*kind).checked_sub(1)?)?;
        Some(format!("{name},{}", show_hex(body)))
    }

    fn parse(&self, text: &str) -> Option<Vec<u8>> {
        let (name, body) = text.split_once(',')?;
        let kind = TYPES.iter().position(|&it| it == name)? as u8 + 1;
        Some([vec![0, kind], parse_hex(body)?].concat())
    }

    fn route_type(&self, key: &[u8]) -> Option<u8> {
        key.strip_prefix(&[0])?.first().copied()
    }

    fn route_type_name(&self, number: u8) -> Option<&'static str> {
        TYPES.get(usize::from(number).checked_sub(1)?).copied()
    }

    fn packing_class(&self, key: &[u8]) -> u8 {
        match self.route_type(key) {
            Some(1..=4) => 0,
            Some(later @ 5..) => later,
            _ => u8::MAX,
        }
    }

    /// It is not transitive, but holds all that the route has to say.
    fn own_attribute(&self) -> Option<OwnAttribute> {
        Some(OwnAttribute {
            code: code::LINK_STATE,
            flags: OPTIONAL,
            is_valid: |value| are_tlvs(value, |_, _| true),
            if_malformed: Verdict::Discard,
        })
    }

    fn example(&self) -> &'static str {
        "node,0x0200000000000000000100000a02030006000000000001"
    }
}
