//! The PDUs of RTR versions 0 and 1 (RFC 6810 and RFC 8210, section 5).

use std::net::IpAddr;

use bgp::{Prefix, Reader};
use rib::roas_and_costs::Roa;

use super::Failure;

/// Version 2 adds only ASPA, whose PDU has changed between its drafts.
pub(super) const VERSION: u8 = 1;

const HEADER_BYTES: usize = 8;
/// Only Router Keys and Error Reports have no fixed length.
const LONGEST_PDU: usize = 1 << 16;

const SERIAL_NOTIFY: u8 = 0;
const SERIAL_QUERY: u8 = 1;
const RESET_QUERY: u8 = 2;
const CACHE_RESPONSE: u8 = 3;
const IPV4_PREFIX: u8 = 4;
const IPV6_PREFIX: u8 = 6;
const END_OF_DATA: u8 = 7;
const CACHE_RESET: u8 = 8;
const ROUTER_KEY: u8 = 9;
const ERROR_REPORT: u8 = 10;
const ASPA: u8 = 11;

const ANNOUNCE: u8 = 1;

/// The codes of an Error Report (RFC 8210 section 12).
pub(super) mod code {
    pub(in crate::rtr) const CORRUPT_DATA: u16 = 0;
    pub(in crate::rtr) const INTERNAL_ERROR: u16 = 1;
    pub(in crate::rtr) const NO_DATA: u16 = 2;
    pub(in crate::rtr) const UNSUPPORTED_VERSION: u16 = 4;
    pub(in crate::rtr) const UNKNOWN_WITHDRAWAL: u16 = 6;
    pub(in crate::rtr) const DUPLICATE_ANNOUNCEMENT: u16 = 7;
}

/// An End of Data PDU.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EndOfData {
    /// The cache's Session ID.
    pub session: u16,
    /// The serial number of the data.
    pub serial: u32,
    /// The Refresh Interval.
    pub refresh_s: u32,
    /// The Expire Interval.
    pub expire_s: u32,
}

/// The Refresh, Retry and Expire Intervals of a cache that names none (RFC 8210 section 6).
const DEFAULT_INTERVALS_S: [u32; 3] = [3600, 600, 7200];

/// What a cache may send.
pub(super) enum Pdu {
    SerialNotify(u32),
    CacheResponse,
    Announce(Roa),
    Withdraw(Roa),
    /// A Router Key or an ASPA.
    Ignored,
    EndOfData(EndOfData),
    CacheReset,
    ErrorReport(u16),
}

/// The first PDU of `input` with its version and length, or None until all of it has come.
pub(super) fn decode(input: &[u8]) -> Result<Option<(u8, Pdu, usize)>, Failure> {
    let Some(&[version, kind, high, low, ref length @ ..]) = input.first_chunk::<HEADER_BYTES>()
    else {
        return Ok(None);
    };
    let (field, length) = (
        u16::from_be_bytes([high, low]),
        u32::from_be_bytes(*length) as usize,
    );
    let malformed = || Failure::NotRtr(format!("a PDU of type {kind} has {length} bytes"));
    if !(HEADER_BYTES..=LONGEST_PDU).contains(&length) {
        return Err(malformed());
    }
    let Some(body) = input.get(HEADER_BYTES..length) else {
        return Ok(None);
    };
    let word = |number: usize| u32::from_be_bytes(body.as_chunks().0[number]);
    let end_of_data = |[refresh_s, _, expire_s]: [u32; 3]| EndOfData {
        session: field,
        serial: word(0),
        refresh_s,
        expire_s,
    };
    let pdu = match (kind, body.len()) {
        (SERIAL_NOTIFY, 4) => Pdu::SerialNotify(word(0)),
        (CACHE_RESPONSE, 0) => Pdu::CacheResponse,
        (IPV4_PREFIX, 12) => decode_prefix::<4>(body).ok_or(Failure::MalformedRoa)?,
        (IPV6_PREFIX, 24) => decode_prefix::<16>(body).ok_or(Failure::MalformedRoa)?,
        (END_OF_DATA, 4) if version == 0 => Pdu::EndOfData(end_of_data(DEFAULT_INTERVALS_S)),
        (END_OF_DATA, 16) if version > 0 => Pdu::EndOfData(end_of_data([1, 2, 3].map(word))),
        (CACHE_RESET, 0) => Pdu::CacheReset,
        (ROUTER_KEY | ASPA, _) => Pdu::Ignored,
        (ERROR_REPORT, _) => Pdu::ErrorReport(field),
        _ => return Err(malformed()),
    };
    Ok(Some((version, pdu, length)))
}

fn decode_prefix<const ADDRESS_BYTES: usize>(body: &[u8]) -> Option<Pdu>
where
    IpAddr: From<[u8; ADDRESS_BYTES]>,
{
    let mut reader = Reader::new(body);
    let [flags, length, max_length, _] = reader.array::<4>()?;
    let prefix = Prefix::new(reader.array::<ADDRESS_BYTES>()?.into(), length)?;
    let roa = Roa {
        prefix,
        max_length,
        asn: reader.u32()?,
    };
    let pdu = match flags & ANNOUNCE {
        0 => Pdu::Withdraw(roa),
        _ => Pdu::Announce(roa),
    };
    (length..=prefix.max_len())
        .contains(&max_length)
        .then_some(pdu)
}

fn encode(out: &mut Vec<u8>, [version, kind]: [u8; 2], field: u16, body: &[&[u8]]) {
    let length = HEADER_BYTES + body.iter().map(|part| part.len()).sum::<usize>();
    out.extend([version, kind]);
    out.extend(field.to_be_bytes());
    out.extend((length as u32).to_be_bytes());
    out.extend(body.iter().copied().flatten());
}

/// A Serial Query for what has changed since `last`, or else a Reset Query.
pub(super) fn encode_query(out: &mut Vec<u8>, version: u8, last: Option<EndOfData>) {
    match last {
        Some(last) => {
            let serial = last.serial.to_be_bytes();
            encode(out, [version, SERIAL_QUERY], last.session, &[&serial]);
        }
        None => encode(out, [version, RESET_QUERY], 0, &[]),
    }
}

pub(super) fn encode_error_report(out: &mut Vec<u8>, version: u8, code: u16, text: &str) {
    let [no_pdu, text_length] = [0, text.len() as u32].map(u32::to_be_bytes);
    let body = [&no_pdu, &text_length, text.as_bytes()];
    encode(out, [version, ERROR_REPORT], code, &body);
}

/// A cache's whole response with these ROAs.
pub fn response(roas: impl Iterator<Item = Roa>, serial: u32, expire_s: u32) -> Vec<u8> {
    let mut out = Vec::new();
    encode(&mut out, [VERSION, CACHE_RESPONSE], 0, &[]);
    for roa in roas {
        let head = [ANNOUNCE, roa.prefix.len(), roa.max_length, 0];
        let mut encode_prefix = |kind, address: &[u8]| {
            let body = [&head, address, &roa.asn.to_be_bytes()];
            encode(&mut out, [VERSION, kind], 0, &body);
        };
        match roa.prefix.address() {
            IpAddr::V4(address) => encode_prefix(IPV4_PREFIX, &address.octets()),
            IpAddr::V6(address) => encode_prefix(IPV6_PREFIX, &address.octets()),
        }
    }
    let [refresh_s, retry_s, _] = DEFAULT_INTERVALS_S;
    let words = [serial, refresh_s, retry_s, expire_s].map(u32::to_be_bytes);
    encode(&mut out, [VERSION, END_OF_DATA], 0, &[words.as_flattened()]);
    out
}

/// The serial number of such a response. Only the three intervals follow it.
pub fn serial_of(response: &[u8]) -> Option<u32> {
    let (_, words) = response.as_rchunks();
    words.iter().copied().nth_back(3).map(u32::from_be_bytes)
}
