//! Multicast in VPNs: route types 1 to 7 (RFC 6514 section 4). The key is the NLRI's type and body.
//!
//! The provider's addresses may be of either version, whatever the AFI (RFC 6515), and a source or
//! a group may be left open (RFC 6625).

use super::{
    Codec, Field, Flaw, Framing, OwnAttribute, Spec,
    parts::{self, Kind::*, Part},
};
use crate::{
    OpaquePayload, Reader, RouteDistinguisher,
    nlri::{NextHop, parse_hex, show_hex},
};

pub(super) const IPV4: Spec = Spec {
    name: "ipv4-mvpn",
    afi: 1,
    safi: 5,
    next_hop: NextHop::EITHER,
    codec: Some(&Mvpn),
};

pub(super) const IPV6: Spec = Spec {
    name: "ipv6-mvpn",
    afi: 2,
    ..IPV4
};

const RD: Part = ("rd", Rd);
const AS: Part = ("as", Number(4));
const SOURCE: Part = ("source", OptionalAddress);
const GROUP: Part = ("group", OptionalAddress);
const ORIGINATOR: Part = ("originator", LastAddress);

/// From type 1 on. A leaf's route holds the one that it answers, and is shown in hex.
static TYPES: [(&str, &[Part]); 7] = [
    ("intra-as", &[RD, ORIGINATOR]),
    ("inter-as", &[RD, AS]),
    ("s-pmsi", &[RD, SOURCE, GROUP, ORIGINATOR]),
    ("leaf", &[]),
    ("source-active", &[RD, SOURCE, GROUP]),
    ("shared-join", &[RD, AS, SOURCE, GROUP]),
    ("source-join", &[RD, AS, SOURCE, GROUP]),
];

fn route_type(number: u8) -> Option<(&'static str, &'static [Part])> {
    TYPES.get(usize::from(number).checked_sub(1)?).copied()
}

struct Mvpn;

impl Codec for Mvpn {
    fn framing(&self) -> Framing {
        Framing::Typed
    }

    fn read(
        &self,
        reader: &mut Reader<'_>,
        _: Field<'_>,
        key: &mut Vec<u8>,
    ) -> Result<OpaquePayload, Flaw> {
        let [number, len] = reader.array().ok_or(Flaw::Unbounded)?;
        let body = reader.bytes(len.into()).ok_or(Flaw::Unbounded)?;
        let is_valid = match route_type(number).ok_or(Flaw::UnknownType)? {
            (_, []) => body.len() >= 2 + 4,
            (_, all) => parts::split(all, body).is_some_and(|(_, rest)| rest.is_empty()),
        };
        is_valid.then_some(()).ok_or(Flaw::BadKey)?;
        key.push(number);
        key.extend_from_slice(body);
        Ok(OpaquePayload::default())
    }

    fn write(&self, key: &[u8], _: &[u8], out: &mut Vec<u8>) {
        if let [number, body @ ..] = key {
            out.extend([*number, body.len() as u8]);
            out.extend_from_slice(body);
        }
    }

    fn wire_len(&self, key: &[u8], _: &[u8]) -> usize {
        key.len() + 1
    }

    fn show(&self, key: &[u8]) -> Option<String> {
        let (number, body) = key.split_first()?;
        Some(match route_type(*number)? {
            (name, []) => format!("{name},{}", show_hex(body)),
            (name, all) => format!("{name},{}", parts::show(all, body)?),
        })
    }

    fn parse(&self, text: &str) -> Option<Vec<u8>> {
        let (name, text) = text.split_once(',')?;
        let at = TYPES.iter().position(|it| it.0 == name)?;
        let body = match TYPES[at].1 {
            [] => parse_hex(text)?,
            all => parts::parse(all, text)?,
        };
        Some([vec![at as u8 + 1], body].concat())
    }

    fn rd(&self, key: &[u8]) -> Option<RouteDistinguisher> {
        let (&number, body) = key.split_first()?;
        RouteDistinguisher::of_key(body)
            .filter(|_| route_type(number).is_some_and(|it| !it.1.is_empty()))
    }

    fn route_type(&self, key: &[u8]) -> Option<u8> {
        key.first().copied()
    }

    fn route_type_name(&self, number: u8) -> Option<&'static str> {
        Some(route_type(number)?.0)
    }

    fn own_attribute(&self) -> Option<OwnAttribute> {
        Some(OwnAttribute::PMSI_TUNNEL)
    }

    fn example(&self) -> &'static str {
        "intra-as,rd=65000:1,originator=192.0.2.1"
    }
}
