//! What one BGP-LS route says of the IGP (RFC 9552).

use std::net::IpAddr;

use bgp::{Family, Prefix, Reader};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Types of NLRI.
pub(super) const NODE: u16 = 1;
pub(super) const LINK: u16 = 2;
pub(super) const IPV4_PREFIX: u16 = 3;
const IPV6_PREFIX: u16 = 4;

/// Protocols: both levels, and both versions.
const IS_IS: [u8; 2] = [1, 2];
const OSPF: [u8; 2] = [3, 6];

/// Types of TLV.
pub(super) const LOCAL_NODE: u16 = 256;
pub(super) const REMOTE_NODE: u16 = 257;
pub(super) const MULTI_TOPOLOGY: u16 = 263;
pub(super) const OSPF_ROUTE_TYPE: u16 = 264;
pub(super) const IP_REACHABILITY: u16 = 265;
pub(super) const IGP_ROUTER_ID: u16 = 515;
pub(super) const NODE_FLAGS: u16 = 1024;
pub(super) const IPV4_ROUTER_ID: u16 = 1028;
const IPV6_ROUTER_ID: u16 = 1029;
pub(super) const IGP_METRIC: u16 = 1095;
pub(super) const IGP_FLAGS: u16 = 1152;
pub(super) const PREFIX_METRIC: u16 = 1155;
pub(super) const PREFIX_FLAGS: u16 = 1170;

const OVERLOAD: u8 = 0x80;
const LEAKED_DOWN: u8 = 0x80;
/// RFC 7794 section 2.1.
const EXTERNAL: u8 = 0x80;
const READVERTISED: u8 = 0x40;
const TOPOLOGY_BITS: u32 = 0xfff;
const SMALL_METRIC_BITS: u8 = 0x3f;
/// RFC 5305 section 3: a link with this metric is for traffic engineering only.
const MAX_LINK_METRIC: u32 = 0xff_ffff;
/// RFC 5305 section 4: a prefix with a higher metric is unreachable.
const MAX_PATH_METRIC: u32 = 0xfe00_0000;
/// RFC 2328 section 16.2: so is one with this metric.
const LS_INFINITY: u32 = 0xff_ffff;

/// A router or a pseudonode, which is the same in all areas and levels of its instance.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Node {
    pub(super) instance: [u8; 8],
    pub(super) igp_id: Box<[u8]>,
}

impl Node {
    pub(super) fn hash(&self) -> u64 {
        xxh3_64_with_seed(&self.igp_id, u64::from_be_bytes(self.instance))
    }

    /// A pseudonode's id is that of its designated router, and a circuit or an interface.
    pub(super) fn is_router(&self) -> bool {
        !matches!(self.igp_id.len(), 7 | 8)
    }
}

/// Of parallel links, the least counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Link {
    InDefaultTopology(u32),
    InOtherTopology(u32),
    /// Its attribute may have been discarded on the way (section 8.2.2).
    WithoutMetric,
    UnusableInDefaultTopology,
    UnusableInOtherTopology,
}

impl Link {
    pub(super) fn metric(self) -> Option<u32> {
        match self {
            Link::InDefaultTopology(metric) | Link::InOtherTopology(metric) => Some(metric),
            Link::WithoutMetric => Some(MAX_LINK_METRIC - 1),
            Link::UnusableInDefaultTopology | Link::UnusableInOtherTopology => None,
        }
    }
}

/// Where the advertiser of a prefix has it from.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Origin {
    Own,
    OtherArea,
    External,
}

/// Routers take the route of the first kind that they reach, whatever its cost (RFC 2328 section 11).
/// IS-IS ranks only routes that were leaked down lower, and not external ones (RFC 7775 section 3.3).
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PathType {
    IntraArea,
    InterArea,
    External1,
    /// With its metric, which counts before the distance to its advertiser.
    External2(u32),
}

pub(super) enum Statement {
    Node {
        is_overloaded: bool,
        router_ids: Box<[IpAddr]>,
    },
    Link(Node, Link),
    Prefix(Prefix, Origin, PathType, u32),
}

pub(super) struct Record {
    pub(super) node: Node,
    /// A hash of that node in one area or level. A producer that has any of its records there has them all.
    pub(super) scope: u64,
    pub(super) says: Statement,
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

fn has_flag(bytes: &[u8], kind: u16, flag: u8) -> bool {
    matches!(tlv(bytes, kind), Some([flags, ..]) if flags & flag != 0)
}

fn address(bytes: &[u8]) -> Option<IpAddr> {
    let ipv4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
    ipv4.or(<[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()
}

impl Record {
    /// From an NLRI's type and body, and the BGP-LS attribute. None if they say nothing of use.
    pub(super) fn read(key: &[u8], attribute: &[u8]) -> Option<Record> {
        let mut reader = Reader::new(key);
        let (kind, protocol, instance) = (reader.u16()?, reader.u8()?, reader.array()?);
        let is_ospf = OSPF.contains(&protocol);
        let descriptors = (is_ospf || IS_IS.contains(&protocol)).then(|| reader.rest())?;
        let end = |kind| {
            let igp_id = tlv(tlv(descriptors, kind)?, IGP_ROUTER_ID)?.into();
            Some(Node { instance, igp_id })
        };
        let node = end(LOCAL_NODE)?;
        let says = match kind {
            NODE => {
                let ids = [IPV4_ROUTER_ID, IPV6_ROUTER_ID].map(|it| tlv(attribute, it));
                let ids = ids.into_iter().flatten().chain([&*node.igp_id]);
                Statement::Node {
                    is_overloaded: node.is_router() && has_flag(attribute, NODE_FLAGS, OVERLOAD),
                    router_ids: ids.filter_map(address).collect(),
                }
            }
            LINK => Statement::Link(end(REMOTE_NODE)?, link(&node, descriptors, attribute)),
            IPV4_PREFIX => prefix(Family::Ipv4, is_ospf, descriptors, attribute)?,
            IPV6_PREFIX => prefix(Family::Ipv6, is_ospf, descriptors, attribute)?,
            _ => return None,
        };
        let seed = node.hash() ^ u64::from(protocol);
        let scope = xxh3_64_with_seed(tlv(descriptors, LOCAL_NODE)?, seed);
        Some(Record { node, scope, says })
    }

    /// Whether it takes paths away, as a withdrawal does.
    pub(super) fn forbids_transit(&self) -> bool {
        match self.says {
            Statement::Node { is_overloaded, .. } => is_overloaded,
            Statement::Link(_, link) => link.metric().is_none(),
            Statement::Prefix(..) => false,
        }
    }
}

fn link(from: &Node, descriptors: &[u8], attribute: &[u8]) -> Link {
    let metric = match tlv(attribute, IGP_METRIC) {
        Some([small]) => Some((small & SMALL_METRIC_BITS).into()),
        _ => number(attribute, IGP_METRIC),
    };
    let topology = number(descriptors, MULTI_TOPOLOGY).unwrap_or(0) & TOPOLOGY_BITS;
    match metric.or((!from.is_router()).then_some(0)) {
        None => Link::WithoutMetric,
        Some(MAX_LINK_METRIC) if topology == 0 => Link::UnusableInDefaultTopology,
        Some(MAX_LINK_METRIC) => Link::UnusableInOtherTopology,
        Some(metric) if topology == 0 => Link::InDefaultTopology(metric),
        Some(metric) => Link::InOtherTopology(metric),
    }
}

/// None for a default route, and for a prefix that is advertised as unreachable.
fn prefix(
    family: Family,
    is_ospf: bool,
    descriptors: &[u8],
    attribute: &[u8],
) -> Option<Statement> {
    let written = &mut Reader::new(tlv(descriptors, IP_REACHABILITY)?);
    let prefix = Prefix::read(family, written).filter(|it| it.len() > 0)?;
    let is = |kind, flag| !is_ospf && has_flag(attribute, kind, flag);
    let route_type = number(descriptors, OSPF_ROUTE_TYPE);
    let origin = match route_type {
        Some(2) => Origin::OtherArea,
        Some(3..) => Origin::External,
        _ if is(PREFIX_FLAGS, EXTERNAL) => Origin::External,
        _ if is(PREFIX_FLAGS, READVERTISED) || is(IGP_FLAGS, LEAKED_DOWN) => Origin::OtherArea,
        _ => Origin::Own,
    };
    let highest = if is_ospf {
        LS_INFINITY - 1
    } else {
        MAX_PATH_METRIC
    };
    // Without a metric, a router's own prefix is as far as that router. Any other may be anywhere.
    let unknown = if origin == Origin::Own { 0 } else { highest };
    let metric = number(attribute, PREFIX_METRIC).unwrap_or(unknown);
    // RFC 9552 section 5.2.3.1: the last two are those of an NSSA.
    let path_type = match route_type {
        Some(2) => PathType::InterArea,
        Some(3 | 5) => PathType::External1,
        Some(4 | 6) => PathType::External2(metric),
        _ if is(IGP_FLAGS, LEAKED_DOWN) => PathType::InterArea,
        _ => PathType::IntraArea,
    };
    (metric <= highest).then_some(Statement::Prefix(prefix, origin, path_type, metric))
}
