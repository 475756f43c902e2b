//! Attributes that have a structure of their own, and that we only pass on.
//!
//! A reflector has no use for their content. But its clients parse them, and some reset their
//! session over a bad one, again and again for as long as the route stays. So each is checked here
//! as its RFC tells a router that does use it.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use super::{
    Verdict::{self, Discard, Withdraw},
    rules,
};
use crate::{
    Dialect, Reader,
    attributes::wire::{Raw, code},
};

const LABEL_INDEX: u16 = 1;
/// Both are deprecated, and routers that still know them expect three reserved bytes and an address.
const OLD_SIDS: [u16; 2] = [2, 4];
const ORIGINATOR_SRGB: u16 = 3;
const SRV6_L3_SERVICE: u16 = 5;
const SRV6_SERVICES: [u16; 2] = [SRV6_L3_SERVICE, 6];
const SRV6_SID_INFORMATION: u16 = 1;
const SRV6_SID_STRUCTURE: u16 = 1;
const EGRESS_ENDPOINT: u16 = 6;
const SR_POLICY: u16 = 15;

/// A type, a length and a value.
struct Tlv<'a> {
    kind: u16,
    value: &'a [u8],
    /// With its type and length.
    whole: &'a [u8],
}

/// Reads the type and the length of a TLV.
type Header = fn(&mut Reader<'_>) -> Option<(u16, u16)>;

const PREFIX_SID_TLV: Header = |reader| Some((reader.u8()?.into(), reader.u16()?));
const TUNNEL_TLV: Header = |reader| Some((reader.u16()?, reader.u16()?));
/// RFC 9012 section 2: the upper half of the types have a length of two bytes.
const TUNNEL_SUB_TLV: Header = |reader| match reader.u8()? {
    kind @ ..128 => Some((kind.into(), reader.u8()?.into())),
    kind => Some((kind.into(), reader.u16()?)),
};

/// The TLVs up to the first that is cut short, and the bytes from that one on.
fn whole_tlvs(mut rest: &[u8], header: Header) -> (Vec<Tlv<'_>>, &[u8]) {
    let (mut reader, mut all) = (Reader::new(rest), Vec::new());
    while let Some((kind, len)) = header(&mut reader)
        && let Some(value) = reader.bytes(len.into())
    {
        let whole;
        (whole, rest) = rest.split_at(rest.len() - reader.rest().len());
        all.push(Tlv { kind, value, whole });
    }
    (all, rest)
}

/// `None` unless the last one ends exactly where `bytes` do.
fn tlvs(bytes: &[u8], header: Header) -> Option<Vec<Tlv<'_>>> {
    let (all, cut_short) = whole_tlvs(bytes, header);
    cut_short.is_empty().then_some(all)
}

/// What is passed on of a Prefix-SID: all but the repeats of a TLV that may come only once. A bad one
/// is discarded (RFC 8669 section 6), unless the fault is in an SRv6 service (RFC 9252 section 7).
pub(super) fn prefix_sid(value: &[u8]) -> Result<Vec<u8>, Verdict> {
    let (all, cut_short) = whole_tlvs(value, PREFIX_SID_TLV);
    let is_service = |kind| SRV6_SERVICES.contains(&kind);
    let is_bad_service = |tlv: &Tlv| is_service(tlv.kind) && srv6_service(tlv.value).is_none();
    // The stronger verdict wins, wherever its fault is (RFC 7606 section 3 (h)).
    if all.iter().any(is_bad_service) || matches!(*cut_short, [kind, ..] if is_service(kind.into()))
    {
        return Err(Withdraw);
    }
    if all.is_empty() || !cut_short.is_empty() {
        return Err(Discard);
    }
    let (mut seen, mut kept) = ([false; 7], Vec::new());
    for Tlv { kind, value, whole } in all {
        let len = value.len();
        match kind {
            LABEL_INDEX if len != 7 => return Err(Discard),
            ORIGINATOR_SRGB if len < 8 || len % 6 != 2 => return Err(Discard),
            _ if OLD_SIDS.contains(&kind) && len != 19 => return Err(Discard),
            _ => {}
        }
        let seen = seen.get_mut(usize::from(kind)).filter(|_| kind != 0);
        if !seen.is_some_and(|seen| std::mem::replace(seen, true)) {
            kept.extend_from_slice(whole);
        }
    }
    Ok(kept)
}

/// RFC 9252 sections 2 and 3. By section 7, a service without any SID makes the path unusable too.
fn srv6_service(value: &[u8]) -> Option<()> {
    let mut sids = tlvs(value.get(1..)?, PREFIX_SID_TLV)?;
    sids.retain(|tlv| tlv.kind == SRV6_SID_INFORMATION);
    for sid in &sids {
        let details = tlvs(sid.value.get(21..)?, PREFIX_SID_TLV)?;
        let is_whole = |tlv: &Tlv| tlv.kind != SRV6_SID_STRUCTURE || tlv.value.len() == 6;
        details.iter().all(is_whole).then_some(())?;
    }
    (!sids.is_empty()).then_some(())
}

/// The sub-TLVs of each SRv6 service of one of these `kinds` in a Prefix-SID.
fn service_parts<'a>(value: &'a [u8], kinds: &[u16]) -> impl Iterator<Item = Vec<Tlv<'a>>> {
    let all = whole_tlvs(value, PREFIX_SID_TLV).0.into_iter();
    (all.filter(|tlv| kinds.contains(&tlv.kind)))
        .filter_map(|tlv| tlvs(tlv.value.get(1..)?, PREFIX_SID_TLV))
}

/// Whether a valid Prefix-SID has a TLV that RFC 8669 does not define, such as an SRv6 service.
pub fn has_tlv_beyond_mpls(prefix_sid: &[u8]) -> bool {
    let all = whole_tlvs(prefix_sid, PREFIX_SID_TLV).0;
    (all.iter()).any(|it| !matches!(it.kind, LABEL_INDEX | ORIGINATOR_SRGB))
}

/// Whether an SRv6 service in a valid Prefix-SID has a sub-TLV that RFC 9252 does not define.
pub fn has_unknown_service_part(prefix_sid: &[u8]) -> bool {
    (service_parts(prefix_sid, &SRV6_SERVICES).flatten()).any(|it| it.kind != SRV6_SID_INFORMATION)
}

/// Whether the SRv6 L3 service in a valid Prefix-SID has anything but one SID and that SID's structure.
pub fn has_compound_l3_service(prefix_sid: &[u8]) -> bool {
    let is_plain = |sid: &Tlv| {
        let details = sid.value.get(21..).and_then(|it| tlvs(it, PREFIX_SID_TLV));
        details
            .is_some_and(|all| all.len() <= 1 && all.iter().all(|it| it.kind == SRV6_SID_STRUCTURE))
    };
    service_parts(prefix_sid, &[SRV6_L3_SERVICE])
        .any(|it| !matches!(&it[..], [sid] if is_plain(sid)))
}

/// What is passed on of a Tunnel Encapsulation attribute: the tunnels that have exactly one usable
/// egress endpoint. There must be some (RFC 9012 section 13).
pub(super) fn tunnels(value: &[u8]) -> Result<Vec<u8>, Verdict> {
    let mut kept = Vec::new();
    for tunnel in tlvs(value, TUNNEL_TLV).ok_or(Withdraw)? {
        let mut endpoints = tlvs(tunnel.value, TUNNEL_SUB_TLV).ok_or(Withdraw)?;
        endpoints.retain(|tlv| tlv.kind == EGRESS_ENDPOINT);
        if matches!(&endpoints[..], [only] if is_endpoint(only.value)) {
            kept.extend_from_slice(tunnel.whole);
        }
    }
    (!kept.is_empty()).then_some(kept).ok_or(Withdraw)
}

/// RFC 9830 section 2.2: one tunnel, of the type for policies, whose parts are whole.
pub(crate) fn is_sr_policy(value: &[u8]) -> bool {
    matches!(tlvs(value, TUNNEL_TLV).as_deref(), Some([only])
        if only.kind == SR_POLICY && tlvs(only.value, TUNNEL_SUB_TLV).is_some())
}

/// RFC 9012 section 3.1. Family 0 stands for the route's next hop.
fn is_endpoint(value: &[u8]) -> bool {
    let address: Option<IpAddr> = match value.get(4..) {
        Some([0, 0]) => return true,
        Some([0, 1, address @ ..]) => <[u8; 4]>::try_from(address)
            .ok()
            .map(|it| Ipv4Addr::from(it).into()),
        Some([0, 2, address @ ..]) => <[u8; 16]>::try_from(address)
            .ok()
            .map(|it| Ipv6Addr::from(it).into()),
        _ => None,
    };
    address.is_some_and(super::decode::is_host)
}

/// RFC 6514 section 5: the tunnel's type is defined there, and its identifier fits the type. The
/// addresses of a tree may be of either family (RFC 6515 section 4.2).
pub(crate) fn is_pmsi_tunnel(value: &[u8]) -> bool {
    let [_flags, kind, _, _, _, identifier @ ..] = value else {
        return false;
    };
    match kind {
        0 => identifier.is_empty(),
        // RSVP-TE.
        1 => matches!(identifier.len(), 12 | 24),
        2 | 7 => is_mldp_fec(identifier),
        // The three kinds of PIM tree have a source and a group.
        3..=5 => matches!(identifier.len(), 8 | 32),
        // Ingress replication. FRR 8 and ExaBGP 4 reset over an IPv6 endpoint, which no unicast route needs.
        6 => identifier.len() == 4,
        _ => false,
    }
}

/// RFC 6388 sections 2.2 and 3.2: a root address, and an opaque value with its length.
fn is_mldp_fec(fec: &[u8]) -> bool {
    let opaque = match fec {
        [6..=8, 0, 1, 4, rest @ ..] => rest.get(4..),
        [6..=8, 0, 2, 16, rest @ ..] => rest.get(16..),
        _ => None,
    };
    let opaque = opaque.and_then(<[u8]>::split_first_chunk);
    opaque.is_some_and(|(len, value)| usize::from(u16::from_be_bytes(*len)) == value.len())
}

/// RFC 6368 section 5: an AS number, then well-formed attributes that hold no routes. One set
/// inside another is refused too, so that the check has one level.
pub(super) fn is_attribute_set(value: &[u8]) -> bool {
    let Some(inner) = value.get(4..) else {
        return false;
    };
    let dialect = Dialect {
        four_byte_as: true,
        ..Dialect::default()
    };
    let mut reader = Reader::new(inner);
    while let Some(raw) = Raw::read(&mut reader) {
        if matches!(raw.code, code::MP_REACH | code::MP_UNREACH | code::ATTR_SET)
            || rules::rule(raw.code).is_some_and(|rule| rule.check(raw, &dialect).is_err())
        {
            return false;
        }
    }
    reader.is_empty()
}
