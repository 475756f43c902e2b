//! EVPN: route types 1 to 4 (RFC 7432), 5 (RFC 9136) and 6 to 8 (RFC 9251).
//!
//! ```text
//! NLRI:    | type | length | route distinguisher | segment, in types 2 and 5 | the rest of the key | tail |
//! key:     | route distinguisher | type | the rest of the key |
//! payload: | tail | segment, unless it is zero |
//! ```
//!
//! The tail holds labels or flags. In type 5 it also has a gateway, which may not be set together with
//! the segment, so the payload has whichever is set, and its length says which.
//!
//! A label is 24 opaque bits, as it may be a VNI or part of an SRv6 SID.

use super::{
    Codec, Field, Flaw, Framing, OwnAttribute, Spec,
    parts::{self, Kind::*, Part},
};
use crate::{OpaquePayload, Prefix, Reader, attributes::wire::code, nlri::NextHop};

pub(super) const EVPN: Spec = Spec {
    name: "evpn",
    afi: 25,
    safi: 70,
    next_hop: NextHop::EITHER,
    codec: Some(&Evpn),
};

const AUTO_DISCOVERY: u8 = 1;
const MAC_IP: u8 = 2;
const MULTICAST: u8 = 3;
const SEGMENT: u8 = 4;
const IP_PREFIX: u8 = 5;
const SMET: u8 = 6;
const JOIN_SYNC: u8 = 7;
const LEAVE_SYNC: u8 = 8;

const ESI_LEN: usize = 10;
/// The type and subtype of the Router's MAC extended community (RFC 9135 section 8.1).
const ROUTERS_MAC: [u8; 2] = [6, 3];

const RD: Part = ("rd", Rd);
const ESI: Part = ("esi", Esi);
const TAG: Part = ("tag", Number(4));
const SOURCE: Part = ("source", OptionalAddress);
const GROUP: Part = ("group", OptionalAddress);
const ORIGINATOR: Part = ("originator", Address);
const FLAGS: Part = ("flags", Number(1));
const LEAVE_TAIL: [Part; 3] = [("reserved", Number(4)), ("response_time", Number(1)), FLAGS];

struct RouteType {
    name: &'static str,
    key: &'static [Part],
    /// The lengths that its tail may have. A withdrawal is sent the first, with zeros.
    tails: &'static [usize],
}

/// From type 1 on.
#[rustfmt::skip]
static TYPES: [RouteType; 8] = [
    RouteType { name: "auto-discovery", key: &[RD, ESI, TAG],                                      tails: &[3] },
    RouteType { name: "mac-ip",         key: &[RD, TAG, ("mac", Mac), ("ip", OptionalAddress)],    tails: &[3, 6] },
    RouteType { name: "multicast",      key: &[RD, TAG, ORIGINATOR],                               tails: &[0] },
    RouteType { name: "segment",        key: &[RD, ESI, ORIGINATOR],                               tails: &[0] },
    RouteType { name: "prefix",         key: &[RD, TAG, ("prefix", LastPrefix)],                   tails: &[3] },
    RouteType { name: "smet",           key: &[RD, TAG, SOURCE, GROUP, ORIGINATOR],                tails: &[1] },
    RouteType { name: "join-sync",      key: &[RD, ESI, TAG, SOURCE, GROUP, ORIGINATOR],           tails: &[1] },
    RouteType { name: "leave-sync",     key: &[RD, ESI, TAG, SOURCE, GROUP, ORIGINATOR],           tails: &[6] },
];

fn route_type(number: u8) -> Option<&'static RouteType> {
    TYPES.get(usize::from(number).checked_sub(1)?)
}

fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

/// The fields of an NLRI after its length, in their order. Zeros stand for what a payload leaves out.
#[inline]
fn pieces<'a>(key: &'a [u8], payload: &'a [u8]) -> Option<(u8, [&'a [u8]; 5])> {
    let zeros = |len| &[0; 16][..len];
    let (rd, &[number, ref rest @ ..]) = key.split_at_checked(8)? else {
        return None;
    };
    let (tail, overlay) = match number {
        MAC_IP if payload.len() > ESI_LEN => payload.split_at(payload.len() - ESI_LEN),
        IP_PREFIX if payload.len() > 3 => payload.split_at(3),
        _ if payload.is_empty() => (zeros(route_type(number)?.tails[0]), &[][..]),
        _ => (payload, &[][..]),
    };
    let overlay_of = |len| {
        if overlay.len() == len {
            overlay
        } else {
            zeros(len)
        }
    };
    let (esi, gateway) = match number {
        MAC_IP => (overlay_of(ESI_LEN), &[][..]),
        IP_PREFIX => (
            overlay_of(ESI_LEN),
            overlay_of(rest.len().checked_sub(5)?.min(16)),
        ),
        _ => (&[][..], &[][..]),
    };
    Some((number, [rd, esi, rest, gateway, tail]))
}

/// RFC 9136 sections 3.1 and 3.2: it needs a label or an overlay index, and not two of the latter.
fn prefix_payload(esi: &[u8], tail: &[u8], field: Field<'_>) -> Option<OpaquePayload> {
    let (gateway, label) = tail.split_last_chunk::<3>()?;
    let has_mac = || {
        let communities = field
            .attribute(code::EXTENDED_COMMUNITIES)
            .unwrap_or_default();
        (communities.as_chunks::<8>().0.iter()).any(|it| it.starts_with(&ROUTERS_MAC))
    };
    match (is_zero(esi), is_zero(gateway)) {
        (true, true) if is_zero(label) && !has_mac() => None,
        (true, true) => OpaquePayload::new(label),
        (true, false) => OpaquePayload::of_parts(&[label, gateway]),
        (false, true) => OpaquePayload::of_parts(&[label, esi]),
        (false, false) => None,
    }
}

struct Evpn;

impl Codec for Evpn {
    fn framing(&self) -> Framing {
        Framing::Typed
    }

    fn read(
        &self,
        reader: &mut Reader<'_>,
        field: Field<'_>,
        key: &mut Vec<u8>,
    ) -> Result<OpaquePayload, Flaw> {
        let [number, len] = reader.array().ok_or(Flaw::Unbounded)?;
        let mut body = Reader::new(reader.bytes(len.into()).ok_or(Flaw::Unbounded)?);
        let RouteType {
            key: parts, tails, ..
        } = route_type(number).ok_or(Flaw::UnknownType)?;
        let esi_len = ESI_LEN * usize::from(matches!(number, MAC_IP | IP_PREFIX));
        let (rd, esi) = (body.bytes(8).zip(body.bytes(esi_len))).ok_or(Flaw::BadKey)?;
        let split = match (number, len) {
            // Only its length says of which IP version it is.
            (IP_PREFIX, 34 | 58) => Some(body.rest().split_at(if len == 34 { 9 } else { 21 }))
                .filter(|(rest, _)| parts::split(&parts[1..], rest).is_some()),
            (IP_PREFIX, _) => None,
            _ => parts::split(&parts[1..], body.rest()),
        };
        let (rest, tail) = split.ok_or(Flaw::BadKey)?;
        key.extend_from_slice(rd);
        key.push(number);
        key.extend_from_slice(rest);
        let payload = match number {
            _ if field.is_withdrawal => Some(OpaquePayload::default()),
            IP_PREFIX => prefix_payload(esi, tail, field),
            _ if !tails.contains(&tail.len()) => None,
            _ if is_zero(esi) => OpaquePayload::new(tail),
            _ => OpaquePayload::of_parts(&[tail, esi]),
        };
        payload.ok_or(Flaw::BadPayload)
    }

    fn write(&self, key: &[u8], payload: &[u8], out: &mut Vec<u8>) {
        if let Some((number, pieces)) = pieces(key, payload) {
            out.extend([
                number,
                pieces.iter().map(|it| it.len()).sum::<usize>() as u8,
            ]);
            pieces.iter().for_each(|it| out.extend_from_slice(it));
        }
    }

    fn wire_len(&self, key: &[u8], payload: &[u8]) -> usize {
        pieces(key, payload).map_or(0, |(_, all)| {
            2 + all.iter().map(|it| it.len()).sum::<usize>()
        })
    }

    fn show(&self, key: &[u8]) -> Option<String> {
        let (number, [rd, _, rest, ..]) = pieces(key, &[])?;
        let RouteType { name, key, .. } = route_type(number)?;
        Some(format!(
            "{name},{}",
            parts::show(key, &[rd, rest].concat())?
        ))
    }

    fn parse(&self, text: &str) -> Option<Vec<u8>> {
        let (name, text) = text.split_once(',')?;
        let at = TYPES.iter().position(|it| it.name == name)?;
        let mut key = parts::parse(TYPES[at].key, text)?;
        key.insert(8, at as u8 + 1);
        Some(key)
    }

    fn own_attribute(&self) -> Option<OwnAttribute> {
        Some(OwnAttribute::PMSI_TUNNEL)
    }

    fn example(&self) -> &'static str {
        "mac-ip,rd=65000:1,tag=0,mac=02:00:5e:00:53:01,ip=192.0.2.1"
    }

    fn has_rd(&self) -> bool {
        true
    }

    fn route_type(&self, key: &[u8]) -> Option<u8> {
        key.get(8).copied()
    }

    fn has_ipv6_originator(&self, key: &[u8]) -> bool {
        let bits_at = match key.get(8) {
            Some(&MULTICAST) => 9 + 4,
            Some(&SEGMENT) => 9 + ESI_LEN,
            _ => return false,
        };
        key.get(bits_at) == Some(&128)
    }

    fn route_type_name(&self, number: u8) -> Option<&'static str> {
        Some(route_type(number)?.name)
    }

    /// GoBGP 3.10 knows types 1 to 5.
    fn packing_class(&self, key: &[u8]) -> u8 {
        (self.route_type(key)).map_or(0, |number| number.saturating_sub(IP_PREFIX))
    }

    fn host(&self, key: &[u8]) -> Option<([u8; 6], Option<std::net::IpAddr>)> {
        let [MAC_IP, _, _, _, _, 48, rest @ ..] = key.get(8..)? else {
            return None;
        };
        let (mac, address) = rest.split_first_chunk()?;
        Some((*mac, address.get(1..).and_then(parts::address)))
    }

    /// A MAC that moves is announced under one route distinguisher and withdrawn under another. In one
    /// shard, those two keep their order.
    fn shard_by<'k>(&self, key: &'k [u8]) -> (&'k [u8], Option<Prefix>) {
        (key.get(8..).unwrap_or(key), None)
    }

    fn prefix(&self, key: &[u8]) -> Option<Prefix> {
        match key.get(8..)? {
            [IP_PREFIX, _, _, _, _, len, address @ ..] => {
                Prefix::new(parts::address(address)?, *len)
            }
            _ => None,
        }
    }

    fn with_prefix(&self, key: &[u8], prefix: Prefix) -> Option<Vec<u8>> {
        let address = prefix.bits().to_be_bytes();
        let address = &address[..usize::from(prefix.max_len() / 8)];
        Some([key.get(..13)?, &[prefix.len()], address].concat())
    }

    fn labels(&self, key: &[u8], payload: &[u8]) -> Vec<u32> {
        let Some((AUTO_DISCOVERY | MAC_IP | IP_PREFIX, [.., tail])) = pieces(key, payload) else {
            return Vec::new();
        };
        tail.chunks(3).map(|it| parts::number(it) as u32).collect()
    }

    fn fields(&self, key: &[u8], payload: &[u8]) -> Option<String> {
        let (number, [_, esi, _, gateway, tail]) = pieces(key, payload)?;
        match number {
            MAC_IP => parts::show(&[ESI], esi),
            IP_PREFIX => parts::show(&[ESI, ("gateway", LastAddress)], &[esi, gateway].concat()),
            SMET | JOIN_SYNC => parts::show(&[FLAGS], tail),
            LEAVE_SYNC => parts::show(&LEAVE_TAIL, tail),
            _ => None,
        }
    }

    /// Mass withdrawal and the election of a forwarder go by these (RFC 7432 sections 8.2 and 8.5).
    fn is_urgent(&self, key: &[u8]) -> bool {
        matches!(key.get(8), Some(&(AUTO_DISCOVERY | SEGMENT)))
    }
}
