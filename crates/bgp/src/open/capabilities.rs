//! Capabilities (RFC 5492). Those that we do not know are ignored, as are families that we do
//! not carry.

use serde::{Deserialize, Serialize};

use super::restart::{GracefulRestart, LongLived};
use crate::{ByFamily, Families, Family, MOST_LABELS, Reader};

const MULTIPROTOCOL: u8 = 1;
const ROUTE_REFRESH: u8 = 2;
const EXTENDED_NEXT_HOP: u8 = 5;
const EXTENDED_MESSAGE: u8 = 6;
const MULTIPLE_LABELS: u8 = 8;
const ROLE: u8 = 9;
const GRACEFUL_RESTART: u8 = 64;
const FOUR_BYTE_AS: u8 = 65;
const ADD_PATH: u8 = 69;
const ENHANCED_REFRESH: u8 = 70;
const LONG_LIVED_RESTART: u8 = 71;

const RECEIVES_PATHS: u8 = 1;
const SENDS_PATHS: u8 = 2;

/// What a speaker says that it can do. The default is nothing at all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capabilities {
    /// RFC 4760. A speaker that names no family at all carries IPv4.
    pub families: Families,
    /// RFC 6793.
    pub four_byte_as: bool,
    /// RFC 2918.
    pub route_refresh: bool,
    /// RFC 7313.
    pub enhanced_refresh: bool,
    /// RFC 8654.
    pub extended_message: bool,
    /// The IPv4 families in which it takes IPv6 next hops (RFC 8950).
    pub extended_next_hop: Families,
    /// The families in which it can receive several paths to a prefix (RFC 7911).
    pub add_path_receive: Families,
    /// Those in which it can send several.
    pub add_path_send: Families,
    /// How many labels it takes on one route, or zero if it does not say (RFC 8277).
    pub most_labels: ByFamily<u8>,
    /// RFC 4724, 8538 and 9494.
    pub graceful_restart: Option<GracefulRestart>,
    /// RFC 9234.
    pub role: Option<Relation>,
}

/// What a speaker is to its external peer (RFC 9234 section 4.1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Relation {
    /// It sells transit.
    Provider = 0,
    /// It is a route server.
    RouteServer = 1,
    /// It is a route server's client.
    RouteServerClient = 2,
    /// It buys transit.
    Customer = 3,
    /// It is a lateral peer.
    Peer = 4,
    /// It named a role that is not assigned, or two different ones.
    #[serde(skip_deserializing)]
    Invalid = 255,
}

impl std::fmt::Display for Relation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(match self {
            Relation::Provider => "provider",
            Relation::RouteServer => "route-server",
            Relation::RouteServerClient => "route-server-client",
            Relation::Customer => "customer",
            Relation::Peer => "peer",
            Relation::Invalid => "invalid",
        })
    }
}

impl Relation {
    fn from_code(code: u8) -> Relation {
        use Relation::*;
        let assigned = [Provider, RouteServer, RouteServerClient, Customer, Peer];
        assigned
            .into_iter()
            .find(|&role| role as u8 == code)
            .unwrap_or(Invalid)
    }

    pub(super) fn fits(self, other: Relation) -> bool {
        use Relation::*;
        matches!(
            (self, other),
            (Provider, Customer)
                | (Customer, Provider)
                | (RouteServer, RouteServerClient)
                | (RouteServerClient, RouteServer)
                | (Peer, Peer)
        )
    }
}

impl Capabilities {
    /// What needs no configuration: four-byte AS numbers, route refresh, extended messages, extended
    /// next hops and stacks of labels. Enhanced refresh binds a speaker to send markers, so it is left off.
    pub fn usual(families: Families) -> Capabilities {
        Capabilities {
            families,
            four_byte_as: true,
            route_refresh: true,
            extended_message: true,
            extended_next_hop: families.intersection(extensible().collect()),
            most_labels: ByFamily::from_fn(|it| {
                let has_stacks = it.spec().codec.is_some_and(|it| it.has_label_stacks());
                MOST_LABELS * u8::from(has_stacks && families.contains(it))
            }),
            ..Capabilities::default()
        }
    }

    pub(super) fn encode(&self, asn: u32) -> Vec<u8> {
        let mut out = Vec::new();
        let mut offer = |offered: bool, code: u8, value: &[u8]| {
            if offered {
                out.extend([code, value.len() as u8]);
                out.extend(value);
            }
        };
        for family in self.families.iter() {
            offer(true, MULTIPROTOCOL, &family.numbers_around(0));
        }
        offer(self.route_refresh, ROUTE_REFRESH, &[]);
        let extended = Vec::from_iter(self.extended_next_hop.iter().flat_map(over_ipv6));
        offer(!extended.is_empty(), EXTENDED_NEXT_HOP, &extended);
        offer(self.extended_message, EXTENDED_MESSAGE, &[]);
        let mut stacks = Vec::new();
        for family in (Family::ALL.into_iter()).filter(|&it| self.most_labels[it] > 1) {
            stacks.extend(family.numbers());
            stacks.push(self.most_labels[family]);
        }
        offer(!stacks.is_empty(), MULTIPLE_LABELS, &stacks);
        if let Some(role) = self.role {
            offer(true, ROLE, &[role as u8]);
        }
        if let Some(restart) = self.graceful_restart {
            offer(true, GRACEFUL_RESTART, &restart.encode());
        }
        offer(self.four_byte_as, FOUR_BYTE_AS, &asn.to_be_bytes());
        let add_path = self.encode_add_path();
        offer(!add_path.is_empty(), ADD_PATH, &add_path);
        offer(self.enhanced_refresh, ENHANCED_REFRESH, &[]);
        if let Some(long_lived) = self.graceful_restart.and_then(|it| it.long_lived) {
            offer(true, LONG_LIVED_RESTART, &long_lived.encode());
        }
        out
    }

    fn encode_add_path(&self) -> Vec<u8> {
        let mut value = Vec::new();
        for family in Family::ALL {
            let receives = u8::from(self.add_path_receive.contains(family)) * RECEIVES_PATHS;
            let sends = u8::from(self.add_path_send.contains(family)) * SENDS_PATHS;
            if receives | sends != 0 {
                value.extend(family.numbers());
                value.push(receives | sends);
            }
        }
        value
    }

    fn read_add_path(&mut self, value: &[u8]) -> Option<()> {
        let entries = family_entries(value)?;
        // RFC 7911 section 4: any other direction makes the capability one that is not understood.
        if entries
            .clone()
            .all(|(_, direction)| (1..=3).contains(&direction))
        {
            self.add_path_receive =
                families_with(entries.clone(), RECEIVES_PATHS, self.add_path_receive);
            self.add_path_send = families_with(entries, SENDS_PATHS, self.add_path_send);
        }
        Some(())
    }
}

/// The families to which RFC 8950 applies.
fn extensible() -> impl Iterator<Item = Family> {
    (Family::ALL.into_iter()).filter(|it| it.spec().next_hop.is_extensible())
}

/// An entry of the Extended Next Hop capability: AFI, SAFI and the next hop's AFI, in two bytes each.
fn over_ipv6(family: Family) -> [u8; 6] {
    let [high, low, safi] = family.numbers();
    [high, low, 0, safi, 0, 2]
}

/// A list of AFI, SAFI and one byte of flags.
pub(super) fn family_entries(
    value: &[u8],
) -> Option<impl Iterator<Item = (Option<Family>, u8)> + Clone> {
    let (entries, left_over) = value.as_chunks();
    left_over.is_empty().then(|| {
        entries.iter().map(|&[high, low, safi, flags]| {
            (
                Family::from_numbers(u16::from_be_bytes([high, low]), safi),
                flags,
            )
        })
    })
}

/// Adds to `known` the families whose entries have `flag`.
pub(super) fn families_with(
    entries: impl Iterator<Item = (Option<Family>, u8)>,
    flag: u8,
    known: Families,
) -> Families {
    let flagged = entries.filter_map(|(family, flags)| family.filter(|_| flags & flag != 0));
    flagged.chain(known.iter()).collect()
}

/// The capabilities read so far. They may be spread over several optional parameters.
#[derive(Default)]
pub(super) struct Offers {
    capabilities: Capabilities,
    multiprotocol: bool,
    asn: Option<u32>,
    long_lived: Option<LongLived>,
}

impl Offers {
    /// Reads one optional parameter. `None` if it is malformed.
    pub(super) fn read(&mut self, parameter: &[u8]) -> Option<()> {
        let mut reader = Reader::new(parameter);
        while let Some(code) = reader.u8() {
            let len = reader.u8()?;
            self.take(code, reader.bytes(len.into())?)?;
        }
        Some(())
    }

    fn take(&mut self, code: u8, value: &[u8]) -> Option<()> {
        let offered = &mut self.capabilities;
        match code {
            MULTIPROTOCOL => {
                let [high, low, _, safi] = value.try_into().ok()?;
                self.multiprotocol = true;
                if let Some(family) = Family::from_numbers(u16::from_be_bytes([high, low]), safi) {
                    offered.families.insert(family);
                }
            }
            ROUTE_REFRESH => offered.route_refresh = true,
            EXTENDED_NEXT_HOP => {
                let listed =
                    extensible().filter(|&it| value.as_chunks().0.contains(&over_ipv6(it)));
                listed.for_each(|family| offered.extended_next_hop.insert(family));
            }
            EXTENDED_MESSAGE => offered.extended_message = true,
            // RFC 8277 section 2.1: the first count of a family holds. A value of another
            // shape costs only the stacks, not the session.
            MULTIPLE_LABELS => {
                for (family, count) in family_entries(value).into_iter().flatten() {
                    if let Some(it) = family.filter(|&it| count > 1 && offered.most_labels[it] == 0)
                    {
                        offered.most_labels[it] = count;
                    }
                }
            }
            ROLE => {
                let role = Relation::from_code(u8::from_be_bytes(value.try_into().ok()?));
                let agrees = offered.role.is_none_or(|earlier| earlier == role);
                offered.role = Some(if agrees { role } else { Relation::Invalid });
            }
            GRACEFUL_RESTART => offered.graceful_restart = Some(GracefulRestart::decode(value)?),
            FOUR_BYTE_AS => self.asn = Some(u32::from_be_bytes(value.try_into().ok()?)),
            ADD_PATH => offered.read_add_path(value)?,
            ENHANCED_REFRESH => offered.enhanced_refresh = true,
            // A value of another shape costs only the long life, not the session.
            LONG_LIVED_RESTART => self.long_lived = LongLived::decode(value),
            _ => {}
        }
        Some(())
    }

    /// The capabilities, and the four-byte AS number if one was given.
    pub(super) fn finish(mut self) -> (Capabilities, Option<u32>) {
        if !self.multiprotocol {
            self.capabilities.families = Families::only(Family::Ipv4);
        }
        self.capabilities.four_byte_as = self.asn.is_some();
        // RFC 9494 section 4.1: it counts only together with graceful restart.
        if let Some(restart) = &mut self.capabilities.graceful_restart {
            restart.long_lived = self.long_lived;
        }
        (self.capabilities, self.asn)
    }
}
