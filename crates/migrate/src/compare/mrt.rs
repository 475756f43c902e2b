//! Reading a table dump (RFC 6396 section 4.3, RFC 8050).
//!
//! Each entry is made into the UPDATE that would have announced it, so that the one decoder that
//! nodes use also says what its attributes mean.

use std::collections::{BTreeMap, HashSet};
use std::io::{BufRead, Read};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use anyhow::{Context, ensure};
use bgp::{
    Attributes, Decoder, Dialect, Families, Family, Key, MAX_EXTENDED_MESSAGE, Message, Prefix,
    Reader,
};

use super::{Route, Stored, Table};

const HEADER_BYTES: usize = 12;
const TABLE_DUMP_V2: u16 = 13;
const ORIGIN: u8 = 1;
const AS_PATH: u8 = 2;
const NEXT_HOP: u8 = 3;
const MP_REACH: u8 = 14;
const OPTIONAL: u8 = 0x80;
const TRANSITIVE: u8 = 0x40;
const EXTENDED_LENGTH: u8 = 0x10;
/// Lets the decoder read the other attributes of an entry whose next hop it would refuse.
const STAND_IN: Ipv6Addr = Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1);

/// Reads a file, which may be compressed with gzip. Of several dumps of one family in it, the last counts.
pub fn read_dump(file: impl Read) -> anyhow::Result<Table> {
    let mut file = std::io::BufReader::new(file);
    let mut file: Box<dyn Read> = match file.fill_buf()?.starts_with(&[0x1f, 0x8b]) {
        true => Box::new(flate2::bufread::MultiGzDecoder::new(file)),
        false => Box::new(file),
    };
    let (mut reader, mut table, mut piece) =
        (MrtReader::default(), Table::default(), vec![0; 1 << 16]);
    let (mut sets, mut has_extended, mut last_dumps) =
        (HashSet::<Arc<[u8]>>::new(), false, [0; Family::COUNT]);
    while let len @ 1.. = file.read(&mut piece)? {
        reader.read(&piece[..len], |dump, key, mut path| {
            if std::mem::replace(&mut last_dumps[key.family() as usize], dump) != dump {
                table
                    .paths
                    .retain(|other, _| other.family() != key.family());
            }
            if sets.insert(path.attrs.clone()) {
                has_extended |= Attributes::parse(&path.attrs)
                    .is_ok_and(|it| !it.extended_communities.is_empty());
            }
            path.attrs = sets.get(&path.attrs).expect("it was just put in").clone();
            table.families.insert(key.family());
            table.paths.entry(key).or_default().push(path);
        })?;
    }
    ensure!(
        !reader.dumps.is_empty(),
        "it has no table dump (TABLE_DUMP_V2)"
    );
    ensure!(reader.pending.is_empty(), "it is cut short");
    // A dump without routes has no family, so only its name says which table has become empty.
    table.paths.retain(|key, _| {
        let (until, later) = reader.dumps.split_at(last_dumps[key.family() as usize]);
        let name = until.last().map(|it| &it.0);
        !later
            .iter()
            .any(|(it, has_routes)| Some(it) == name && !has_routes)
    });
    for ((key, path_id), (dump, why)) in reader.refused {
        if dump >= last_dumps[key.family() as usize] {
            table.families.insert(key.family());
            table.refused.insert((key, path_id), why);
        }
    }
    (table.dump, table.has_unread_routes) = (Some(has_extended), reader.has_unread_routes);
    Ok(table)
}

/// Reads a dump that comes in pieces.
#[derive(Default)]
pub struct MrtReader {
    pending: Vec<u8>,
    peers: Vec<IpAddr>,
    /// The view name of each dump so far, and whether that has any route.
    dumps: Vec<(Vec<u8>, bool)>,
    has_unread_routes: bool,
    /// The entries that are no valid route, each with the number of its dump and the reason.
    refused: BTreeMap<(Key, u32), (usize, String)>,
    decoder: Decoder,
}

impl MrtReader {
    /// Hands on the routes of the records that `bytes` complete.
    pub fn routes(&mut self, bytes: &[u8], mut take: impl FnMut(Route)) -> anyhow::Result<()> {
        self.read(bytes, |_, key, path| {
            Route::of(&key, &path).into_iter().for_each(&mut take)
        })
    }

    /// `take` is also told the number of the dump.
    fn read(
        &mut self,
        bytes: &[u8],
        mut take: impl FnMut(usize, Key, Stored),
    ) -> anyhow::Result<()> {
        let mut pending = std::mem::take(&mut self.pending);
        pending.extend_from_slice(bytes);
        let mut rest = Reader::new(&pending);
        while let Some((kind, subtype, body)) = record(&mut rest) {
            let body = Reader::new(body);
            let read = match (kind, subtype) {
                (TABLE_DUMP_V2, 1) => self.peer_index(body),
                (TABLE_DUMP_V2, 2 | 8) => self.prefix(Family::Ipv4, subtype == 8, body, &mut take),
                (TABLE_DUMP_V2, 4 | 10) => {
                    self.prefix(Family::Ipv6, subtype == 10, body, &mut take)
                }
                (TABLE_DUMP_V2, 3 | 5 | 6 | 9 | 11 | 12) => {
                    self.has_unread_routes = true;
                    Some(())
                }
                _ => Some(()),
            };
            read.context("one of its records is malformed")?;
        }
        self.pending = rest.rest().to_vec();
        Ok(())
    }

    fn peer_index(&mut self, mut body: Reader) -> Option<()> {
        body.u32()?;
        let name_len = body.u16()?;
        let name = body.bytes(name_len.into())?.to_vec();
        let count = body.u16()?;
        let peer = |_| {
            let (kind, _router_id) = (body.u8()?, body.u32()?);
            let address = match kind & 1 {
                0 => IpAddr::from(body.array::<4>()?),
                _ => IpAddr::from(body.array::<16>()?),
            };
            body.bytes(if kind & 2 == 0 { 2 } else { 4 })?;
            Some(address)
        };
        self.peers = (0..count).map(peer).collect::<Option<_>>()?;
        self.dumps.push((name, false));
        Some(())
    }

    fn prefix(
        &mut self,
        family: Family,
        has_ids: bool,
        mut body: Reader,
        take: &mut impl FnMut(usize, Key, Stored),
    ) -> Option<()> {
        body.u32()?;
        let prefix = Prefix::read(family, &mut body)?;
        self.dumps.last_mut()?.1 = true;
        for _ in 0..body.u16()? {
            let from = Some(*self.peers.get(usize::from(body.u16()?))?);
            body.u32()?;
            let path_id = if has_ids { body.u32()? } else { 0 };
            let len = body.u16()?;
            let attrs = match decode(&mut self.decoder, prefix, body.bytes(len.into())?)? {
                Ok(attrs) => attrs,
                Err(why) => {
                    self.refused
                        .insert((prefix.into(), path_id), (self.dumps.len(), why));
                    continue;
                }
            };
            take(
                self.dumps.len(),
                prefix.into(),
                Stored {
                    path_id,
                    from,
                    attrs,
                    labels: Vec::new(),
                    nlri_fields: None,
                    may_be_clients: false,
                },
            );
        }
        Some(())
    }
}

/// The type, the subtype and the body of the next record, if it is all there.
fn record<'a>(rest: &mut Reader<'a>) -> Option<(u16, u16, &'a [u8])> {
    let mut header = Reader::new(rest.rest());
    let (_time, kind, subtype, len) = (header.u32()?, header.u16()?, header.u16()?, header.u32()?);
    Some((
        kind,
        subtype,
        &rest.bytes(HEADER_BYTES + len as usize)?[HEADER_BYTES..],
    ))
}

/// An entry's attributes as we store them, or why they are no valid route. None if they are cut short.
///
/// Routers leave out the IPv6 next hop of an IPv4 route (RFC 8950), and have none for their own routes.
/// Such a next hop becomes the unspecified address.
fn decode(
    decoder: &mut Decoder,
    prefix: Prefix,
    attributes: &[u8],
) -> Option<Result<Arc<[u8]>, String>> {
    let dialect = Dialect {
        families: Families::UNICAST,
        extended_next_hop: Families::only(Family::Ipv4),
        four_byte_as: true,
        max_message: MAX_EXTENDED_MESSAGE,
        ..Dialect::default()
    };
    let (compared, next_hop) = compared_attributes(attributes)?;
    let mut decode_with =
        |next_hop: &[u8]| match decoder.decode(&update(prefix, &compared, next_hop), &dialect) {
            Ok(Message::Update(update)) => {
                let attrs = update
                    .announced()
                    .next()
                    .map(|(attrs, _)| Arc::<[u8]>::from(attrs));
                attrs.ok_or_else(|| {
                    Vec::from_iter(update.faults.iter().map(ToString::to_string)).join("; ")
                })
            }
            _ => Err("its attributes are malformed".to_owned()),
        };
    Some(decode_with(next_hop).or_else(|_| {
        let attrs = decode_with(&STAND_IN.octets())?;
        let mut attrs = Attributes::parse(&attrs).map_err(|it| it.to_string())?;
        let ipv6 = next_hop.first_chunk::<16>().map(|&it| IpAddr::from(it));
        attrs.next_hop = ipv6.unwrap_or(<[u8; 4]>::try_from(next_hop).unwrap_or_default().into());
        Ok(attrs.to_bytes().into())
    }))
}

/// Those that are compared, as an UPDATE has them, and the next hop.
fn compared_attributes(attributes: &[u8]) -> Option<(Vec<u8>, &[u8])> {
    let mut is_from_bgp = false;
    let (mut rest, mut kept, mut next_hop) = (Reader::new(attributes), Vec::new(), None);
    while let Some([flags, code]) = rest.array() {
        let len = if flags & EXTENDED_LENGTH == 0 {
            rest.u8()?.into()
        } else {
            rest.u16()?
        };
        is_from_bgp |= matches!(code, ORIGIN | AS_PATH);
        match (code, rest.bytes(len.into())?) {
            (NEXT_HOP, value) => next_hop = next_hop.or(Some(value)),
            // It should have only the next hop and its length, but FRR writes all of it.
            (MP_REACH, [0, _, _, len, rest @ ..] | [len, rest @ ..]) => {
                next_hop = rest.get(..usize::from(*len))
            }
            // Only these are compared. BIRD writes no flags on those that a filter has set.
            (ORIGIN | AS_PATH | 5, value) => put(&mut kept, TRANSITIVE, code, value),
            (4, value) => put(&mut kept, OPTIONAL, code, value),
            // BIRD keeps a list that a filter has emptied.
            (8 | 16 | 32, []) => {}
            (8 | 16 | 32, value) => put(&mut kept, OPTIONAL | TRANSITIVE, code, value),
            _ => {}
        }
    }
    // BIRD gives its own routes these two only as it sends them.
    if !is_from_bgp {
        put(&mut kept, TRANSITIVE, ORIGIN, &[0]);
        put(&mut kept, TRANSITIVE, AS_PATH, &[]);
    }
    Some((kept, next_hop.unwrap_or_default()))
}

fn update(prefix: Prefix, attributes: &[u8], next_hop: &[u8]) -> Vec<u8> {
    let mut kept = attributes.to_vec();
    let afi = if prefix.family() == Family::Ipv4 {
        1
    } else {
        2
    };
    let mut reach = [&[0, afi, 1, next_hop.len() as u8], next_hop, &[0]].concat();
    prefix.write(&mut reach);
    put(&mut kept, OPTIONAL, MP_REACH, &reach);
    let [len, all] =
        [kept.len(), bgp::HEADER_LEN + 4 + kept.len()].map(|it| (it as u16).to_be_bytes());
    [&[0xff; 16][..], &all, &[2, 0, 0], &len, &kept].concat()
}

fn put(out: &mut Vec<u8>, flags: u8, code: u8, value: &[u8]) {
    out.extend([flags | EXTENDED_LENGTH, code]);
    out.extend((value.len() as u16).to_be_bytes());
    out.extend(value);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A dump with one peer, and one path to `prefix`, which has `next_hop` as its last attribute.
    fn dump(prefix: &str, next_hop: &[u8]) -> Vec<u8> {
        let record = |subtype, body: &[u8]| {
            [
                &[0, 0, 0, 0, 0, 13, 0, subtype, 0, 0, 0, body.len() as u8],
                body,
            ]
            .concat()
        };
        let (prefix, mut body) = (prefix.parse::<Prefix>().unwrap(), vec![0; 4]);
        prefix.write(&mut body);
        body.extend([0, 1, 0, 0, 0, 0, 0, 0, 0, 7 + next_hop.len() as u8]);
        body.extend([&[0, 1, 1, 0, 0x40, 2, 0], next_hop].concat());
        let index = record(
            1,
            &[1, 1, 1, 1, 0, 0, 0, 1, 0, 9, 9, 9, 9, 10, 0, 0, 7, 0, 1],
        );
        [
            index,
            record(
                if prefix.family() == Family::Ipv4 {
                    2
                } else {
                    4
                },
                &body,
            ),
        ]
        .concat()
    }

    #[test]
    fn an_emptied_list_of_communities_is_no_list() {
        let file = dump("8.0.0.0/8", &[0xc0, 8, 0, 0x40, NEXT_HOP, 4, 10, 0, 0, 9]);
        let (key, paths) = read_dump(&file[..]).unwrap().paths.pop_first().unwrap();
        assert!(
            Route::of(&key, &paths[0])
                .unwrap()
                .to_string()
                .contains("via 10.0.0.9")
        );
    }

    /// Bug 1853.
    #[test]
    fn an_entry_keeps_what_it_has_without_a_next_hop_and_is_refused_if_it_is_malformed() {
        let local_pref = [0x40, 5, 4, 0, 0, 0, 200];
        for next_hop in [&[][..], &[0x40, NEXT_HOP, 4, 0, 0, 0, 0]] {
            let file = dump("8.0.0.0/8", &[&local_pref, next_hop].concat());
            let (key, paths) = read_dump(&file[..]).unwrap().paths.pop_first().unwrap();
            assert_eq!(
                Attributes::parse(&paths[0].attrs).unwrap().local_pref,
                Some(200)
            );
            assert!(Route::of(&key, &paths[0]).unwrap().lacks_next_hop);
        }
        let file = dump(
            "8.0.0.0/8",
            &[0xc0, 8, 1, 0, 0x40, NEXT_HOP, 4, 10, 0, 0, 9],
        );
        let table = read_dump(&file[..]).unwrap();
        assert_eq!((table.paths.len(), table.refused.len()), (0, 1));
    }

    /// Bugs 1630 and 1602.
    #[test]
    fn an_empty_dump_replaces_the_last_of_its_name_and_other_families_are_noticed() {
        let full = dump("8.0.0.0/8", &[0x40, NEXT_HOP, 4, 10, 0, 0, 9]);
        let read = |subtype, body: &[u8]| {
            let header = [0, 0, 0, 0, 0, 13, 0, subtype, 0, 0, 0, body.len() as u8];
            let table = read_dump(&[&full, &header[..], body].concat()[..]).unwrap();
            (table.prefixes(), table.has_unread_routes)
        };
        assert_eq!(read(1, &[1, 1, 1, 1, 0, 0, 0, 0]), (0, false));
        assert_eq!(read(1, &[1, 1, 1, 1, 0, 1, b'6', 0, 0]), (1, false));
        assert_eq!(read(6, &[0; 10]), (1, true));
    }

    #[test]
    fn the_last_dump_of_each_family_counts_and_either_form_of_a_next_hop_is_read() {
        let ipv4 = [0x40, NEXT_HOP, 4, 10, 0, 0, 9];
        let short = [&[0x80, MP_REACH, 17, 16][..], &[0x20; 16]].concat();
        let whole = [
            &[0x80, MP_REACH, 24, 0, 2, 1, 16][..],
            &[0x20; 16],
            &[0, 16, 0x2a, 0],
        ]
        .concat();
        for ipv6 in [short, whole] {
            let file = [
                dump("8.0.0.0/8", &ipv4),
                dump("2a00::/16", &ipv6),
                dump("9.0.0.0/8", &ipv4),
            ]
            .concat();
            let table = read_dump(&file[..]).unwrap();
            let describe = |(key, paths): (&Key, &Vec<_>)| {
                format!("{key}: {}", Route::of(key, &paths[0]).unwrap())
            };
            assert_eq!(
                Vec::from_iter(table.paths.iter().map(describe)),
                [
                    "9.0.0.0/8: the path from 10.0.0.7 via 10.0.0.9 []",
                    "2a00::/16: the path from 10.0.0.7 via 2020:2020:2020:2020:2020:2020:2020:2020 []",
                ]
            );
            assert!(read_dump(&file[..file.len() - 1]).is_err());
        }
    }
}
