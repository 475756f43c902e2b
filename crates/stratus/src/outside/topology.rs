//! The IGP as BGP-LS describes it (RFC 9552), and the shortest paths through it.
//!
//! All areas and levels of an instance are one graph, in which a router is its IGP router id. A link counts
//! only if both ends report it, as the link-state record of a router that has died stays for long.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use bgp::{AttrView, Family, Prefix, Reader};
use config::{Config, LocationId};
use petgraph::graph::{DiGraph, EdgeReference, NodeIndex};
use petgraph::visit::{EdgeFiltered, EdgeRef};
use rib::facts::{CostSummary, CostTable};

/// Types of NLRI.
const NODE: u16 = 1;
const LINK: u16 = 2;
const IPV4_PREFIX: u16 = 3;
const IPV6_PREFIX: u16 = 4;

/// IS-IS of both levels, OSPFv2 and OSPFv3.
const IGP_PROTOCOLS: [u8; 4] = [1, 2, 3, 6];

/// Types of TLV.
const LOCAL_NODE: u16 = 256;
const REMOTE_NODE: u16 = 257;
const MULTI_TOPOLOGY: u16 = 263;
const IP_REACHABILITY: u16 = 265;
const IGP_ROUTER_ID: u16 = 515;
const NODE_FLAGS: u16 = 1024;
const IGP_METRIC: u16 = 1095;
const IGP_FLAGS: u16 = 1152;
const PREFIX_METRIC: u16 = 1155;

const OVERLOAD: u32 = 0x80;
const LEAKED_DOWN: u32 = 0x80;
/// RFC 5305 section 3: a link with this metric is for traffic engineering only.
const UNUSABLE_METRIC: u32 = 0xff_ffff;

/// Each location that learns its costs, with its routers. The reflector's own is the first.
pub(super) type Roots = Vec<(LocationId, Vec<IpAddr>)>;

pub(super) fn roots(config: &Config) -> Roots {
    let learning = config.locations.iter().filter(|it| !it.routers.is_empty());
    learning.map(|it| (it.id, it.routers.clone())).collect()
}

#[derive(Default)]
pub(super) struct Topology {
    /// By instance and IGP router id. Pseudonodes are among them.
    routers: BTreeMap<([u8; 8], Vec<u8>), NodeIndex>,
    /// The lowest metric from one to another, with whether that is of another topology than the default.
    links: BTreeMap<(NodeIndex, NodeIndex), (bool, u32)>,
    overloaded: BTreeSet<NodeIndex>,
    /// For each who advertises it: whether that is on behalf of another level, and at what metric.
    prefixes: BTreeMap<Prefix, Vec<(bool, u32, NodeIndex)>>,
}

fn tlv(bytes: &[u8], wanted: u16) -> Option<&[u8]> {
    let mut reader = Reader::new(bytes);
    loop {
        let (kind, len) = (reader.u16()?, reader.u16()?);
        let value = reader.bytes(len.into())?;
        if kind == wanted {
            return Some(value);
        }
    }
}

fn number(bytes: &[u8], kind: u16) -> Option<u32> {
    let value = tlv(bytes, kind).filter(|it| (1..=4).contains(&it.len()))?;
    Some(value.iter().fold(0, |sum, &it| sum << 8 | u32::from(it)))
}

impl Topology {
    /// Takes in a route: its NLRI's type and body, and its canonical attribute set. None if it says nothing of use.
    pub(super) fn add(&mut self, key: &[u8], attrs: &[u8]) -> Option<()> {
        let (mut reader, attribute) = (Reader::new(key), AttrView::new(attrs).ok()?.link_state());
        let (kind, protocol, instance) = (reader.u16()?, reader.u8()?, reader.array()?);
        let descriptors = IGP_PROTOCOLS.contains(&protocol).then(|| reader.rest())?;
        let mut router = |end| {
            let id = tlv(tlv(descriptors, end)?, IGP_ROUTER_ID)?;
            let next = NodeIndex::new(self.routers.len());
            Some(*self.routers.entry((instance, id.to_vec())).or_insert(next))
        };
        let local = router(LOCAL_NODE)?;
        match kind {
            NODE if number(attribute, NODE_FLAGS)? & OVERLOAD != 0 => {
                _ = self.overloaded.insert(local)
            }
            LINK => {
                // Those of pseudonodes often have none.
                let metric = number(attribute, IGP_METRIC).unwrap_or(0);
                let remote = router(REMOTE_NODE).filter(|_| metric != UNUSABLE_METRIC)?;
                let link = (number(descriptors, MULTI_TOPOLOGY) > Some(0), metric);
                let known = self.links.entry((local, remote)).or_insert(link);
                *known = link.min(*known);
            }
            IPV4_PREFIX | IPV6_PREFIX => {
                let family = [Family::Ipv4, Family::Ipv6][usize::from(kind == IPV6_PREFIX)];
                let written = &mut Reader::new(tlv(descriptors, IP_REACHABILITY)?);
                let prefix = Prefix::read(family, written).filter(|it| it.len() > 0)?;
                let is_leaked = number(attribute, IGP_FLAGS).unwrap_or(0) & LEAKED_DOWN != 0;
                let metric = number(attribute, PREFIX_METRIC).unwrap_or(0);
                (self.prefixes.entry(prefix).or_default()).push((is_leaked, metric, local));
            }
            _ => {}
        }
        Some(())
    }

    /// An error says why the last costs must stay.
    pub(super) fn costs(
        &self,
        roots: &Roots,
        most_bytes: usize,
    ) -> Result<(CostTable, CostSummary), String> {
        if self.prefixes.len() * (64 + 4 * roots.len()) > most_bytes {
            return Err(super::costs::TOO_LARGE.to_owned());
        }
        let mut graph = DiGraph::<(), u32>::new();
        self.routers.values().for_each(|_| _ = graph.add_node(()));
        let both_ways = (self.links.iter())
            .filter(|&(&(from, to), _)| from != to && self.links.contains_key(&(to, from)));
        graph.extend_with_edges(both_ways.map(|(&(from, to), &(_, metric))| (from, to, metric)));
        let (mut table, mut summary) = (CostTable::default(), CostSummary::default());
        let mut own: Option<(IpAddr, Vec<Option<u64>>)> = None;
        let mut rows = vec![Vec::with_capacity(roots.len()); self.prefixes.len()];
        for (location, routers) in roots {
            let is_usable = |router: NodeIndex| match &own {
                None => graph.edges(router).next().is_some(),
                Some((_, distances)) => distances[router.index()].is_some(),
            };
            let root = (routers.iter())
                .find_map(|&it| Some((it, self.owner(it).filter(|&it| is_usable(it))?)));
            let found = root.map(|(address, router)| (address, self.distances(&graph, router)));
            let (address, distances) = (found.or_else(|| own.clone()))
                .ok_or("none of `igp.routers` is in the IGP with a working link")?;
            for (row, advertisers) in rows.iter_mut().zip(self.prefixes.values()) {
                let by = |&(_, metric, router): &(_, u32, NodeIndex)| {
                    Some(distances[router.index()]? + u64::from(metric))
                };
                let cost = advertisers.iter().filter_map(by).min();
                row.push(cost.map_or(u32::MAX, |it| it.min((u32::MAX - 1).into()) as u32));
            }
            table.locations.push(*location);
            summary.roots.push((*location, address));
            own.get_or_insert((address, distances));
        }
        let all = self.prefixes.keys().copied().zip(rows);
        table.rows = all.filter(|(_, costs)| costs[0] < u32::MAX).collect();
        summary.routers = own.map_or(0, |it| it.1.iter().flatten().count() as u32);
        Ok((table, summary))
    }

    /// The router whose loopback this is. Area borders advertise it too, at a higher metric.
    fn owner(&self, address: IpAddr) -> Option<NodeIndex> {
        Some(self.prefixes.get(&address.into())?.iter().min()?.2)
    }

    fn distances(&self, graph: &DiGraph<(), u32>, root: NodeIndex) -> Vec<Option<u64>> {
        let carries = |link: EdgeReference<'_, u32>| {
            link.source() == root || !self.overloaded.contains(&link.source())
        };
        let usable = EdgeFiltered::from_fn(graph, carries);
        let found = petgraph::algo::dijkstra(&usable, root, None, |it| u64::from(*it.weight()));
        Vec::from_iter(graph.node_indices().map(|it| found.get(&it).copied()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tlv(kind: u16, value: &[u8]) -> Vec<u8> {
        [
            &kind.to_be_bytes(),
            &(value.len() as u16).to_be_bytes(),
            value,
        ]
        .concat()
    }

    fn add(topology: &mut Topology, (kind, router): (u16, u8), rest: &[u8], attribute: &[u8]) {
        let local = tlv(LOCAL_NODE, &tlv(IGP_ROUTER_ID, &[router; 6]));
        let key = [&kind.to_be_bytes()[..], &[2], &[0; 8], &local, rest].concat();
        let attrs = [
            &[4, 10, 0, 0, 1, 0x80, 29, attribute.len() as u8],
            attribute,
        ]
        .concat();
        topology.add(&key, &attrs).unwrap();
    }

    /// A ring of four, with metrics of 10 but for 100 between the last and the first.
    fn ring(is_reported: impl Fn(u8, u8) -> bool) -> Topology {
        let mut topology = Topology::default();
        for (a, b, metric) in [(1, 2, 10), (2, 3, 10), (3, 4, 10), (4, 1, 100)] {
            add(
                &mut topology,
                (IPV4_PREFIX, a),
                &tlv(IP_REACHABILITY, &[32, 10, 0, 0, a]),
                &[],
            );
            for (from, to) in [(a, b), (b, a)]
                .into_iter()
                .filter(|it| is_reported(it.0, it.1))
            {
                let remote = tlv(REMOTE_NODE, &tlv(IGP_ROUTER_ID, &[to; 6]));
                add(
                    &mut topology,
                    (LINK, from),
                    &remote,
                    &tlv(IGP_METRIC, &[0, 0, metric]),
                );
            }
        }
        topology
    }

    /// From the first router, and from the third or else the fourth.
    fn costs(topology: &Topology) -> Result<Vec<Vec<u32>>, String> {
        let routers =
            |all: &[u8]| Vec::from_iter(all.iter().map(|&it| IpAddr::from([10, 0, 0, it])));
        let roots = vec![
            (LocationId::OWN, routers(&[1])),
            (LocationId(7), routers(&[3, 4])),
        ];
        Ok(topology
            .costs(&roots, usize::MAX)?
            .0
            .rows
            .into_values()
            .collect())
    }

    #[test]
    fn each_location_counts_from_its_own_router_and_goes_round_an_overloaded_one() {
        let mut topology = ring(|_, _| true);
        assert_eq!(
            costs(&topology).unwrap(),
            [[0, 20], [10, 10], [20, 0], [30, 10]]
        );
        add(&mut topology, (NODE, 3), &[], &tlv(NODE_FLAGS, &[0x80]));
        assert_eq!(
            costs(&topology).unwrap(),
            [[0, 20], [10, 10], [20, 0], [100, 10]]
        );
    }

    #[test]
    fn a_dead_router_is_gone_although_its_own_record_stays() {
        assert_eq!(
            costs(&ring(|_, to| to != 3)).unwrap(),
            [[0, 100], [10, 110], [100, 0]]
        );
        assert!(
            costs(&ring(|_, to| to != 1))
                .unwrap_err()
                .contains("igp.routers")
        );
    }
}
