//! BMP's messages (RFC 7854 section 4, RFC 9069 section 5).

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use bgp::{ByFamily, Families};

use crate::{Ending, PeerUp};

const VERSION: u8 = 3;
const LOC_RIB_PEER: u8 = 3;
const IPV6_PEER: u8 = 0x80;
const POST_POLICY: u8 = 0x40;
const SYS_DESCR: u16 = 1;
const SYS_NAME: u16 = 2;
const TABLE_NAME: u16 = 3;
const TERMINATION_REASON: u16 = 1;
/// The types of the statistics that count a table's routes: in all, and by family.
const ADJ_RIB_IN_GAUGES: [u16; 2] = [7, 9];
const LOC_RIB_GAUGES: [u16; 2] = [8, 10];

enum Kind {
    RouteMonitoring,
    Statistics,
    PeerDown,
    PeerUp,
    Initiation,
    Termination,
}

fn message(out: &mut Vec<u8>, kind: Kind, body: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.extend([VERSION, 0, 0, 0, 0, kind as u8]);
    body(out);
    let len = (out.len() - start) as u32;
    out[start + 1..][..4].copy_from_slice(&len.to_be_bytes());
}

fn tlv(out: &mut Vec<u8>, kind: u16, value: &[u8]) {
    out.extend(kind.to_be_bytes());
    out.extend((value.len() as u16).to_be_bytes());
    out.extend(value);
}

fn padded(address: IpAddr) -> [u8; 16] {
    match address {
        IpAddr::V4(it) => it.to_ipv6_compatible().octets(),
        IpAddr::V6(it) => it.octets(),
    }
}

pub(crate) fn initiation(out: &mut Vec<u8>, router_id: Ipv4Addr) {
    message(out, Kind::Initiation, |out| {
        tlv(
            out,
            SYS_DESCR,
            concat!("Stratus ", env!("CARGO_PKG_VERSION")).as_bytes(),
        );
        tlv(out, SYS_NAME, router_id.to_string().as_bytes());
    });
}

/// The last message of a stream that is closed administratively.
pub fn termination() -> Vec<u8> {
    let mut out = Vec::new();
    message(&mut out, Kind::Termination, |out| {
        tlv(out, TERMINATION_REASON, &[0, 0])
    });
    out
}

/// Writes the messages about one peer, or about the Loc-RIB, which poses as one.
pub(crate) struct About<'a> {
    pub(crate) up: &'a PeerUp,
    /// Since 1970.
    pub(crate) time: Duration,
}

/// RFC 9069 section 5.2: it has no addresses, and an OPEN that says how to read its routes.
pub(crate) fn loc_rib_peer(asn: u32, router_id: Ipv4Addr, families: Families) -> PeerUp {
    let open = bgp::Open {
        asn,
        hold_time: 0,
        router_id,
        capabilities: bgp::Capabilities::usual(families),
    };
    let nowhere = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
    PeerUp {
        local: nowhere,
        remote: nowhere,
        asn,
        router_id,
        opens: open.encode().repeat(2),
        families,
        add_path: Families::NONE,
        since_s: None,
    }
}

impl About<'_> {
    fn is_loc_rib(&self) -> bool {
        self.up.local.ip().is_unspecified()
    }

    fn header(&self, out: &mut Vec<u8>, is_post_policy: bool) {
        let flags = (u8::from(self.up.remote.is_ipv6()) * IPV6_PEER)
            | (u8::from(is_post_policy) * POST_POLICY);
        out.extend(if self.is_loc_rib() {
            [LOC_RIB_PEER, 0]
        } else {
            [0, flags]
        });
        out.extend([0; 8]);
        out.extend(padded(self.up.remote.ip()));
        out.extend(self.up.asn.to_be_bytes());
        out.extend(self.up.router_id.octets());
        out.extend((self.time.as_secs() as u32).to_be_bytes());
        out.extend(self.time.subsec_micros().to_be_bytes());
    }

    pub(crate) fn peer_up(mut self, out: &mut Vec<u8>) {
        self.time = self.up.since_s.map_or(self.time, Duration::from_secs);
        message(out, Kind::PeerUp, |out| {
            self.header(out, false);
            out.extend(padded(self.up.local.ip()));
            out.extend(self.up.local.port().to_be_bytes());
            out.extend(self.up.remote.port().to_be_bytes());
            out.extend(&self.up.opens);
            if self.is_loc_rib() {
                tlv(out, TABLE_NAME, b"global");
            }
        });
    }

    pub(crate) fn peer_down(&self, out: &mut Vec<u8>, ending: &Ending) {
        let (reason, data): (u8, &[u8]) = match ending {
            Ending::Sent(notification) => (1, notification),
            Ending::Dropped => (2, &[0, 0]),
            Ending::Received(notification) => (3, notification),
            Ending::PeerClosed => (4, &[]),
        };
        message(out, Kind::PeerDown, |out| {
            self.header(out, false);
            out.push(reason);
            out.extend(data);
        });
    }

    /// One message for each of these UPDATEs.
    pub(crate) fn routes(&self, out: &mut Vec<u8>, is_post_policy: bool, mut updates: &[u8]) {
        while !updates.is_empty() {
            let len = bgp::message_len(updates, bgp::MAX_EXTENDED_MESSAGE);
            let (update, rest) = updates.split_at(len.ok().flatten().expect("we wrote them"));
            message(out, Kind::RouteMonitoring, |out| {
                self.header(out, is_post_policy);
                out.extend_from_slice(update);
            });
            updates = rest;
        }
    }

    /// How many routes it has, and how many of those are accepted. The Loc-RIB has only the latter.
    pub(crate) fn statistics(&self, out: &mut Vec<u8>, [received, accepted]: &[ByFamily<u64>; 2]) {
        let tables = [(ADJ_RIB_IN_GAUGES, received), (LOC_RIB_GAUGES, accepted)];
        let (tables, families) = (&tables[self.is_loc_rib().into()..], self.up.families);
        message(out, Kind::Statistics, |out| {
            self.header(out, false);
            out.extend(((tables.len() * (1 + families.iter().count())) as u32).to_be_bytes());
            for &([in_all, by_family], counts) in tables {
                let sum: u64 = families.iter().map(|it| counts[it]).sum();
                tlv(out, in_all, &sum.to_be_bytes());
                for family in families.iter() {
                    let value = [&family.numbers()[..], &counts[family].to_be_bytes()].concat();
                    tlv(out, by_family, &value);
                }
            }
        });
    }
}
