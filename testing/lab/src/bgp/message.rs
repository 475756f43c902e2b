//! Whole messages: framing, OPEN, KEEPALIVE and UPDATE (RFC 4271, 4760 and 6793).

use std::net::{IpAddr, Ipv6Addr};

use anyhow::{Result, bail, ensure};

use super::attributes::{AS_PATH, NEXT_HOP, ORIGIN, put, split_off};
use super::{Attributes, Nlri, OPTIONAL, Prefix, number, take};

pub(crate) const HEADER: usize = 19;
pub(crate) const LONGEST: usize = 4096;
/// The longest message between speakers that both offer [`EXTENDED_MESSAGES`].
pub(crate) const LONGEST_EXTENDED: usize = 65_535;
const MARKER: [u8; 16] = [0xff; 16];
const MP_REACH: u8 = 14;
const MP_UNREACH: u8 = 15;
const IPV4_UNICAST: [u8; 3] = [0, 1, 1];
const IPV6_UNICAST: [u8; 3] = [0, 2, 1];
const AS_TRANS: u16 = 23456;

/// The capability to send and receive several paths in both families (RFC 7911 section 4).
pub(crate) const ADD_PATH: [u8; 10] = [69, 8, 0, 1, 1, 3, 0, 2, 1, 3];

/// The same, only to receive them.
pub(crate) const TAKES_ADD_PATH: [u8; 10] = [69, 8, 0, 1, 1, 1, 0, 2, 1, 1];

/// The capability of RFC 8654.
pub(crate) const EXTENDED_MESSAGES: [u8; 2] = [6, 0];

pub(crate) const KEEPALIVE: [u8; HEADER] = {
    let mut message = [0xff; HEADER];
    (message[16], message[17], message[18]) = (0, HEADER as u8, Kind::Keepalive as u8);
    message
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Kind {
    Open = 1,
    Update,
    Notification,
    Keepalive,
    RouteRefresh,
}

/// Finds the first message of `bytes`, if all of it is there.
pub(crate) fn frame(bytes: &[u8]) -> Result<Option<(Kind, &[u8])>> {
    frame_within(bytes, LONGEST)
}

/// Likewise, on a session whose messages may be `longest` bytes long.
pub(crate) fn frame_within(bytes: &[u8], longest: usize) -> Result<Option<(Kind, &[u8])>> {
    let Some(header) = bytes.first_chunk::<HEADER>() else {
        return Ok(None);
    };
    let length = usize::from(u16::from_be_bytes([header[16], header[17]]));
    ensure!(
        header[..16] == MARKER && (HEADER..=longest).contains(&length),
        "the stream does not parse at {header:02x?}"
    );
    let kind = match header[18] {
        1 => Kind::Open,
        2 => Kind::Update,
        3 => Kind::Notification,
        4 => Kind::Keepalive,
        5 => Kind::RouteRefresh,
        other => bail!("a message of type {other}"),
    };
    Ok(bytes.get(..length).map(|message| (kind, message)))
}

fn write(out: &mut Vec<u8>, kind: Kind, parts: &[&[u8]]) {
    let length = HEADER + parts.iter().map(|part| part.len()).sum::<usize>();
    out.extend(MARKER);
    out.extend((length as u16).to_be_bytes());
    out.push(kind as u8);
    parts.iter().for_each(|part| out.extend(*part));
}

pub(crate) fn message(kind: Kind, body: &[u8]) -> Vec<u8> {
    let mut out = Vec::new();
    write(&mut out, kind, &[body]);
    out
}

/// An OPEN that offers both families, route refresh and 4-byte AS numbers.
pub(crate) fn open(asn: u32, hold_time_s: u16, router_id: u32) -> Vec<u8> {
    let four_byte_as = [&[65, 4][..], &asn.to_be_bytes()].concat();
    open_with(asn, hold_time_s, router_id, &four_byte_as)
}

/// An OPEN that offers both families, route refresh and `more` capabilities.
pub(crate) fn open_with(asn: u32, hold_time_s: u16, router_id: u32, more: &[u8]) -> Vec<u8> {
    const ROUTE_REFRESH: [u8; 2] = [2, 0];
    let multiprotocol = |afi| [1, 4, 0, afi, 0, 1];
    let short_asn = u16::try_from(asn).unwrap_or(AS_TRANS);
    let body: [&[u8]; 5] = [
        &[4],
        &short_asn.to_be_bytes(),
        &hold_time_s.to_be_bytes(),
        &router_id.to_be_bytes(),
        &[0],
    ];
    let capabilities: [&[u8]; 4] = [&multiprotocol(1), &multiprotocol(2), &ROUTE_REFRESH, more];
    offering(&message(Kind::Open, &body.concat()), &capabilities.concat())
}

/// The same OPEN with one more parameter of capabilities.
pub(crate) fn offering(open: &[u8], capabilities: &[u8]) -> Vec<u8> {
    const PARAMETERS_LENGTH_AT: usize = 9;
    let length = capabilities.len() as u8;
    let mut body = [&open[HEADER..], &[2, length], capabilities].concat();
    body[PARAMETERS_LENGTH_AT] += 2 + length;
    message(Kind::Open, &body)
}

/// The hold time, in seconds, that an OPEN offers.
pub(crate) fn hold_time_in(mut open: &[u8]) -> Result<u16> {
    take(&mut open, HEADER + 3)?;
    Ok(number(&mut open, 2)? as u16)
}

fn write_update(out: &mut Vec<u8>, withdrawn: &[u8], attributes: &[u8], announced: &[u8]) {
    let length = |part: &[u8]| (part.len() as u16).to_be_bytes();
    let parts = [
        &length(withdrawn),
        withdrawn,
        &length(attributes),
        attributes,
        announced,
    ];
    write(out, Kind::Update, &parts);
}

/// Hands `emit` the encoded prefixes in as few lots of at most `room` bytes as will do.
fn pack(prefixes: impl Iterator<Item = impl Into<Nlri>>, room: usize, mut emit: impl FnMut(&[u8])) {
    let mut lot = Vec::new();
    for Nlri { prefix, path_id } in prefixes.map(Into::into) {
        let before = lot.len();
        lot.extend(path_id.into_iter().flat_map(u32::to_be_bytes));
        prefix.encode(&mut lot);
        if lot.len() > room {
            emit(&lot[..before]);
            lot.drain(..before);
        }
    }
    if !lot.is_empty() {
        emit(&lot);
    }
}

/// Announces prefixes of the next hop's family, perfectly packed.
pub(crate) fn announce(
    out: &mut Vec<u8>,
    attributes: &Attributes,
    prefixes: impl Iterator<Item = impl Into<Nlri>>,
) {
    announce_within(out, attributes, prefixes, LONGEST);
}

/// Likewise, in messages of at most `longest` bytes.
pub(crate) fn announce_within(
    out: &mut Vec<u8>,
    attributes: &Attributes,
    prefixes: impl Iterator<Item = impl Into<Nlri>>,
    longest: usize,
) {
    let mut common = Vec::with_capacity(128);
    attributes.encode(&mut common);
    let room = longest - HEADER - 4 - common.len();
    let IpAddr::V6(next_hop) = attributes.next_hop else {
        return pack(prefixes, room, |lot| write_update(out, &[], &common, lot));
    };
    let lead = [&IPV6_UNICAST[..], &[16], &next_hop.octets(), &[0]].concat();
    pack(prefixes, room - 4 - lead.len(), |lot| {
        let mut all = Vec::new();
        put(&mut all, OPTIONAL, MP_REACH, &[&lead, lot].concat());
        all.extend(&common);
        write_update(out, &[], &all, &[]);
    });
}

/// One UPDATE for IPv4 prefixes, from a speaker that knows no AS numbers of four bytes.
pub(crate) fn announce_with_two_byte_path(attributes: &Attributes, prefixes: &[Prefix]) -> Vec<u8> {
    let [mut out, mut common, mut announced] = Default::default();
    attributes.encode_as(&mut common, 2);
    (prefixes.iter()).for_each(|prefix| prefix.encode(&mut announced));
    write_update(&mut out, &[], &common, &announced);
    out
}

/// Withdraws prefixes of either family, perfectly packed.
pub(crate) fn withdraw(out: &mut Vec<u8>, prefixes: impl Iterator<Item = impl Into<Nlri>> + Clone) {
    let room = LONGEST - HEADER - 4;
    let prefixes = prefixes.map(Into::<Nlri>::into);
    let ipv4 = prefixes.clone().filter(|nlri| !nlri.prefix.ipv6);
    pack(ipv4, room, |lot| write_update(out, lot, &[], &[]));
    pack(
        prefixes.filter(|nlri| nlri.prefix.ipv6),
        room - 4 - IPV6_UNICAST.len(),
        |lot| {
            let mut unreach = Vec::new();
            put(
                &mut unreach,
                OPTIONAL,
                MP_UNREACH,
                &[&IPV6_UNICAST, lot].concat(),
            );
            write_update(out, &[], &unreach, &[]);
        },
    );
}

/// A decoded UPDATE. `attributes` means something only if `announced` is not empty.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Update {
    pub(crate) withdrawn: Vec<Prefix>,
    pub(crate) announced: Vec<Prefix>,
    pub(crate) attributes: Attributes,
    /// On a session with ADD-PATH, the ids of the withdrawn prefixes and of the announced.
    pub(crate) path_ids: Option<[Vec<u32>; 2]>,
}

impl Update {
    #[cfg(test)]
    pub(crate) fn decode(message: &[u8]) -> Result<Self> {
        Self::decode_as(message, false)
    }

    pub(crate) fn decode_as(mut message: &[u8], add_path: bool) -> Result<Self> {
        let (bytes, mut update) = (&mut message, Self::default());
        update.path_ids = add_path.then(Default::default);
        take(bytes, HEADER)?;
        let length = number(bytes, 2)? as usize;
        update.add_withdrawn(take(bytes, length)?, false)?;
        let length = number(bytes, 2)? as usize;
        let mut attributes = take(bytes, length)?;
        let mut seen = [false; 256];
        while !attributes.is_empty() {
            let (flags, code, value) = split_off(&mut attributes)?;
            ensure!(!seen[usize::from(code)], "attribute {code} appears twice");
            seen[usize::from(code)] = true;
            match code {
                MP_REACH => update.reach(value)?,
                MP_UNREACH => update.unreach(value)?,
                _ => update.attributes.absorb(flags, code, value)?,
            }
        }
        let has = |code| seen[usize::from(code)];
        // The lab's routes of the two families never share their attributes.
        ensure!(
            bytes.is_empty() || has(NEXT_HOP) && !has(MP_REACH),
            "no one next hop"
        );
        update.add_announced(bytes, false)?;
        ensure!(
            update.announced.is_empty() || has(ORIGIN) && has(AS_PATH),
            "no origin or path"
        );
        Ok(update)
    }

    fn add_withdrawn(&mut self, bytes: &[u8], ipv6: bool) -> Result<()> {
        let ids = self.path_ids.as_mut().map(|[withdrawn, _]| withdrawn);
        Prefix::decode_all(bytes, ipv6, &mut self.withdrawn, ids)
    }

    fn add_announced(&mut self, bytes: &[u8], ipv6: bool) -> Result<()> {
        let ids = self.path_ids.as_mut().map(|[_, announced]| announced);
        Prefix::decode_all(bytes, ipv6, &mut self.announced, ids)
    }

    fn reach(&mut self, mut value: &[u8]) -> Result<()> {
        let bytes = &mut value;
        ensure!(
            take(bytes, 3)? == IPV6_UNICAST,
            "MP_REACH for a family other than IPv6"
        );
        let length = number(bytes, 1)? as usize;
        // A link-local next hop may follow the global one.
        let global: [u8; 16] = take(&mut take(bytes, length)?, 16)?.try_into()?;
        self.attributes.next_hop = Ipv6Addr::from(global).into();
        take(bytes, 1)?;
        self.add_announced(bytes, true)
    }

    fn unreach(&mut self, mut value: &[u8]) -> Result<()> {
        let family = take(&mut value, 3)?;
        ensure!(
            family == IPV4_UNICAST || family == IPV6_UNICAST,
            "an unknown family"
        );
        self.add_withdrawn(value, family == IPV6_UNICAST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_lists_are_split_into_full_messages_that_decode_again() {
        for next_hop in ["192.0.2.1", "2001:db8::7"] {
            let next_hop: IpAddr = next_hop.parse().unwrap();
            let attributes = Attributes {
                next_hop,
                med: Some(5),
                ..Attributes::default()
            };
            let prefixes: Vec<_> = (0..3000)
                .map(|n| Prefix::new(n << 104, 24, next_hop.is_ipv6()))
                .collect();
            let mut stream = Vec::new();
            announce(&mut stream, &attributes, prefixes.iter().copied());
            withdraw(&mut stream, prefixes.iter().copied());

            let (mut rest, mut updates) = (&stream[..], Vec::new());
            while let Some((_, message)) = frame(rest).unwrap() {
                updates.push(Update::decode(message).unwrap());
                rest = &rest[message.len()..];
            }
            assert_eq!(updates.len(), 6);
            assert_eq!(updates[0].attributes, attributes);
            assert!(
                updates
                    .iter()
                    .flat_map(|update| &update.announced)
                    .eq(&prefixes)
            );
            assert!(
                updates
                    .iter()
                    .flat_map(|update| &update.withdrawn)
                    .eq(&prefixes)
            );
        }
    }

    #[test]
    fn a_shifted_stream_does_not_parse() {
        assert!(frame(&[KEEPALIVE, KEEPALIVE].concat()[1..]).is_err());
    }
}
