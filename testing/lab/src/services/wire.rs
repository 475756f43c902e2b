//! The bytes of service routes, written and read with no help from the reflector's codec.

use std::net::Ipv4Addr;

use anyhow::{Context, Result, bail};
use reference::attributes::{number, put, split_off, take};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::bgp::{self, HEADER, LONGEST, OPTIONAL, TRANSITIVE};
use crate::reflector::{ASN, ROUTER_ID};

/// An AFI and a SAFI.
pub(super) type Family = [u8; 3];
pub(super) const UNICAST: Family = [0, 1, 1];
pub(super) const VPNV4: Family = [0, 1, 128];
pub(super) const VPNV6: Family = [0, 2, 128];
pub(super) const EVPN: Family = [0, 25, 70];
pub(super) const FLOWSPEC: Family = [0, 1, 133];
pub(super) const MEMBERSHIPS: Family = [0, 1, 132];

const NEXT_HOP: u8 = 3;
const MED: u8 = 4;
const MP_REACH: u8 = 14;
const MP_UNREACH: u8 = 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Kind {
    Unicast,
    Vpnv4,
    Vpnv6,
    /// EVPN type 1, for an instance.
    Alias,
    /// Type 1, for a segment.
    PerSegment,
    Mac,
    Multicast,
    /// Type 4.
    Segment,
    Prefix,
    Flowspec,
}

/// An NLRI, and the offsets of the parts that vary.
struct Layout {
    bytes: &'static [u8],
    rd: Option<usize>,
    /// Two bytes name the site, and one more the route.
    site: usize,
    label: Option<usize>,
}

/// What the routes of a block have in common: their kind, route distinguisher and site.
pub(super) type Name = (Kind, u64, u16);

impl Kind {
    #[inline]
    #[rustfmt::skip]
    fn layout(self) -> Layout {
        let (bytes, rd, site, label): (&[u8], _, _, _) = match self {
            Kind::Unicast => (b"\x18ssr", None, 1, None),
            Kind::Flowspec => (b"\x05\x01\x18ssr", None, 3, None),
            Kind::Vpnv4 => (b"\x70lllddddddddssr", Some(4), 12, Some(1)),
            Kind::Vpnv6 => (b"\x98llldddddddd\x20\x01\x0d\xb8\0ssr", Some(4), 17, Some(1)),
            Kind::Alias => (b"\x01\x19dddddddd\0\0\0\0\0\0\0ssr\0\0\0\0lll", Some(2), 17, Some(24)),
            Kind::PerSegment => (b"\x01\x19dddddddd\0\0\0\0\0\0\0ssr\xff\xff\xff\xff\0\0\0", Some(2), 17, None),
            Kind::Mac => (b"\x02\x21dddddddd\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x30\x02\0\0ssr\0lll", Some(2), 28, Some(32)),
            Kind::Multicast => (b"\x03\x11dddddddd\0ssr\x20\xc0\0\x02\x01", Some(2), 11, None),
            Kind::Segment => (b"\x04\x17dddddddd\0\0\0\0\0\0\0ssr\x20\xc0\0\x02\x01", Some(2), 17, None),
            Kind::Prefix => (b"\x05\x22dddddddd\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x18ssr\0\0\0\0\0lll", Some(2), 25, Some(33)),
        };
        Layout { bytes, rd, site, label }
    }

    pub(super) fn family(self) -> Family {
        match self {
            Kind::Unicast => UNICAST,
            Kind::Vpnv4 => VPNV4,
            Kind::Vpnv6 => VPNV6,
            Kind::Flowspec => FLOWSPEC,
            _ => EVPN,
        }
    }

    pub(super) fn has_label(self) -> bool {
        self.layout().label.is_some()
    }

    #[inline]
    fn of(family: Family, nlri: &[u8]) -> Result<Kind> {
        Ok(match (family, nlri[0]) {
            (VPNV4, _) => Kind::Vpnv4,
            (UNICAST, _) => Kind::Unicast,
            (VPNV6, _) => Kind::Vpnv6,
            (FLOWSPEC, _) => Kind::Flowspec,
            (EVPN, 1) if nlri.get(20) == Some(&0xff) => Kind::PerSegment,
            (EVPN, 1) => Kind::Alias,
            (EVPN, 2) => Kind::Mac,
            (EVPN, 3) => Kind::Multicast,
            (EVPN, 4) => Kind::Segment,
            (EVPN, 5) => Kind::Prefix,
            _ => bail!("a route of no known kind in {family:?}: {nlri:02x?}"),
        })
    }
}

/// One route on the wire.
pub(super) struct Nlri {
    pub(super) name: Name,
    pub(super) route: u8,
    pub(super) label: u32,
}

impl Nlri {
    #[inline(always)]
    fn fill(&self, bytes: &mut [u8]) {
        let ((kind, rd, site), layout) = (self.name, self.name.0.layout());
        bytes.copy_from_slice(kind.layout().bytes);
        if let Some(at) = layout.rd {
            bytes[at..at + 8].copy_from_slice(&rd.to_be_bytes());
        }
        if let Some(at) = layout.label {
            bytes[at..at + 3].copy_from_slice(&(self.label << 4 | 1).to_be_bytes()[1..]);
        }
        bytes[layout.site..][..2].copy_from_slice(&site.to_be_bytes());
        bytes[layout.site + 2] = self.route;
    }

    pub(super) fn bytes(&self) -> Vec<u8> {
        let mut bytes = self.name.0.layout().bytes.to_vec();
        self.fill(&mut bytes);
        bytes
    }

    /// Takes the first off a list that is not empty. Unless it `is_withdrawn`, every byte must be as we would write it.
    #[inline]
    pub(super) fn take(family: Family, list: &mut &[u8], is_withdrawn: bool) -> Result<Nlri> {
        // The commonest kinds get code of their own, with constant lengths.
        match Kind::of(family, list)? {
            Kind::Vpnv4 => Nlri::take_of(Kind::Vpnv4, list, is_withdrawn),
            Kind::Unicast => Nlri::take_of(Kind::Unicast, list, is_withdrawn),
            other => Nlri::take_of(other, list, is_withdrawn),
        }
    }

    /// Takes the routes of one block off a list, while `accept` agrees to each with its label. Returns their number.
    #[inline]
    pub(super) fn take_while(
        name: Name,
        list: &mut &[u8],
        is_withdrawn: bool,
        accept: impl FnMut(u8, u32) -> bool,
    ) -> usize {
        #[inline(always)]
        fn of(
            name: Name,
            list: &mut &[u8],
            is_withdrawn: bool,
            mut accept: impl FnMut(u8, u32) -> bool,
        ) -> usize {
            let (ours, mut count) = (name.0.layout().bytes, 0);
            for mut bytes in list.chunks_exact(ours.len()) {
                if bytes[0] != ours[0] {
                    break;
                }
                match Nlri::take_of(name.0, &mut bytes, is_withdrawn) {
                    Ok(it) if it.name == name && accept(it.route, it.label) => count += 1,
                    _ => break,
                }
            }
            *list = &list[count * ours.len()..];
            count
        }
        match name {
            (Kind::Vpnv4, rd, site) => of((Kind::Vpnv4, rd, site), list, is_withdrawn, accept),
            (Kind::Unicast, rd, site) => of((Kind::Unicast, rd, site), list, is_withdrawn, accept),
            // Their first byte does not tell these two apart.
            (Kind::Alias | Kind::PerSegment, ..) => 0,
            _ => of(name, list, is_withdrawn, accept),
        }
    }

    #[inline(always)]
    fn take_of(kind: Kind, list: &mut &[u8], is_withdrawn: bool) -> Result<Nlri> {
        let Layout {
            bytes,
            rd,
            site,
            label,
        } = kind.layout();
        let bytes = take(list, bytes.len())?;
        let rd = rd.map_or(0, |at| {
            u64::from_be_bytes(*bytes[at..].first_chunk().expect("it is long enough"))
        });
        let nlri = Nlri {
            name: (kind, rd, u16::from_be_bytes([bytes[site], bytes[site + 1]])),
            route: bytes[site + 2],
            label: label.map_or(0, |at| {
                u32::from_be_bytes([0, bytes[at], bytes[at + 1], bytes[at + 2]]) >> 4
            }),
        };
        let ours = kind.layout().bytes;
        let is_in = |at: usize, field: Option<usize>, len| {
            field.is_some_and(|it| (it..it + len).contains(&at))
        };
        let is_right = |at| {
            is_in(at, kind.layout().rd, 8)
                || is_in(at, label, 3)
                || is_in(at, Some(site), 3)
                || ours[at] == bytes[at]
        };
        let is_ours =
            (0..ours.len()).all(is_right) && label.is_none_or(|at| bytes[at + 2] & 0xf == 1);
        if ours[0] != bytes[0] || !is_withdrawn && !is_ours {
            bail!("a route that nobody announced: {bytes:02x?}");
        }
        Ok(nlri)
    }
}

/// The attributes of one PE's routes, but for the MED.
#[derive(Clone)]
pub(super) struct Attributes {
    family: Family,
    next_hop: Vec<u8>,
    bytes: Vec<u8>,
    /// Of the attributes with which they must be reflected.
    pub(super) digest: u64,
}

fn digest(code: u8, value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, code.into())
}

impl Attributes {
    pub(super) fn new(family: Family, pe: Ipv4Addr, local_pref: u32, communities: &[u64]) -> Self {
        let next_hop = match family {
            VPNV4 => [&[0; 8][..], &pe.octets()].concat(),
            VPNV6 => [&[0; 8][..], &pe.to_ipv6_mapped().octets()].concat(),
            FLOWSPEC => Vec::new(),
            _ => pe.octets().to_vec(),
        };
        let communities = Vec::from_iter(communities.iter().flat_map(|it| it.to_be_bytes()));
        let all: [(u8, u8, &[u8]); 4] = [
            (TRANSITIVE, 1, &[0]),
            (TRANSITIVE, 2, &[]),
            (TRANSITIVE, 5, &local_pref.to_be_bytes()),
            (OPTIONAL | TRANSITIVE, 16, &communities),
        ];
        let reflection = digest(9, &pe.octets()) ^ digest(10, &ROUTER_ID.to_be_bytes());
        let (mut bytes, mut sum) = (Vec::new(), reflection ^ digest(NEXT_HOP, &next_hop));
        for &(flags, code, value) in &all[..all.len() - usize::from(communities.is_empty())] {
            put(&mut bytes, flags, code, value);
            sum ^= digest(code, value);
        }
        Attributes {
            family,
            next_hop,
            bytes,
            digest: sum,
        }
    }

    pub(super) fn announce(&self, med: u32, routes: &[Vec<u8>], out: &mut Vec<u8>) {
        let lead = [
            &self.family[..],
            &[self.next_hop.len() as u8],
            &self.next_hop,
            &[0],
        ]
        .concat();
        let mut others = self.bytes.clone();
        put(&mut others, OPTIONAL, MED, &med.to_be_bytes());
        write((MP_REACH, &lead), routes, &others, out);
    }
}

/// Without any route it is End-of-RIB.
pub(super) fn withdraw(family: Family, routes: &[Vec<u8>], out: &mut Vec<u8>) {
    let none = [Vec::new()];
    write(
        (MP_UNREACH, &family),
        if routes.is_empty() { &none } else { routes },
        &[],
        out,
    );
}

/// The routes are of one length.
fn write((code, lead): (u8, &[u8]), routes: &[Vec<u8>], others: &[u8], out: &mut Vec<u8>) {
    let room = LONGEST - HEADER - 8 - lead.len() - others.len();
    for some in routes.chunks(room / routes.first().map_or(0, Vec::len).max(1)) {
        let mut body = vec![0; 4];
        put(&mut body, OPTIONAL, code, &[lead, &some.concat()].concat());
        body.extend(others);
        let len = body.len() as u16 - 4;
        body[2..4].copy_from_slice(&len.to_be_bytes());
        out.extend(bgp::message(bgp::Kind::Update, &body));
    }
}

pub(super) fn membership(target: u64) -> Vec<u8> {
    [&[96][..], &ASN.to_be_bytes(), &target.to_be_bytes()].concat()
}

pub(super) fn open(pe: Ipv4Addr, hold_time_s: u16, families: &[Family]) -> Vec<u8> {
    let body = [
        &[4][..],
        &(ASN as u16).to_be_bytes(),
        &hold_time_s.to_be_bytes(),
        &pe.octets(),
        &[0],
    ];
    let offers = families
        .iter()
        .flat_map(|&[high, low, safi]| [1, 4, high, low, 0, safi]);
    let offers = Vec::from_iter(offers.chain([65, 4]).chain(ASN.to_be_bytes()));
    bgp::offering(&bgp::message(bgp::Kind::Open, &body.concat()), &offers)
}

/// An UPDATE from the reflector. The first list of each pair is the classic one.
#[derive(Default)]
pub(super) struct Update<'a> {
    pub(super) withdrawn: [(Family, &'a [u8]); 2],
    pub(super) announced: [(Family, &'a [u8]); 2],
    pub(super) med: u32,
    pub(super) digest: u64,
}

impl<'a> Update<'a> {
    #[inline]
    pub(super) fn read(message: &'a [u8]) -> Result<Update<'a>> {
        let (mut rest, mut update) = (&message[HEADER..], Update::default());
        let mut field = || {
            let len = number(&mut rest, 2)?;
            take(&mut rest, len as usize)
        };
        let (withdrawn, mut attributes) = (field()?, field()?);
        (update.withdrawn[0], update.announced[0]) = ((UNICAST, withdrawn), (UNICAST, rest));
        while !attributes.is_empty() {
            let (_, code, mut value) = split_off(&mut attributes)?;
            match code {
                MED => update.med = number(&mut value, 4)?,
                MP_REACH | MP_UNREACH => {
                    let (&family, mut list) = value.split_first_chunk().context("no family")?;
                    if code == MP_UNREACH {
                        update.withdrawn[1] = (family, list);
                        continue;
                    }
                    let len = number(&mut list, 1)? as usize;
                    update.digest ^= digest(NEXT_HOP, &take(&mut list, len + 1)?[..len]);
                    update.announced[1] = (family, list);
                }
                _ => update.digest ^= digest(code, value),
            }
        }
        Ok(update)
    }
}
