//! A route of either reflector, in the form that Stratus's API gives.

use std::net::{IpAddr, Ipv4Addr};

use bgp::{Attributes, Key};
use config::DEFAULT_LOCAL_PREF;
use serde::{Deserialize, Serialize};

const NEXT_HOP: &str = "the next hop";
pub(super) const NLRI_FIELDS: &str = "the rest of the NLRI";

/// One path to a prefix.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Route {
    /// That of a VPN route follows its route distinguisher.
    pub prefix: String,
    /// The peer that sent it to the reflector, if that is known.
    pub from: Option<IpAddr>,
    next_hop: IpAddr,
    as_path: String,
    origin: String,
    local_pref: Option<u32>,
    med: Option<u32>,
    communities: Vec<String>,
    originator_id: Option<Ipv4Addr>,
    cluster_list: Vec<Ipv4Addr>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    labels: Vec<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    nlri_fields: Option<String>,
    other_attributes: Vec<OtherAttribute>,
    #[serde(skip)]
    pub(super) may_be_clients: bool,
    /// It is from a dump that has left its next hop out.
    #[serde(skip)]
    pub(super) lacks_next_hop: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct OtherAttribute {
    code: u8,
    value: String,
}

/// A path as it is kept until it is compared. Many share their attributes.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Stored {
    pub(super) path_id: u32,
    pub(super) from: Option<IpAddr>,
    pub(super) attrs: std::sync::Arc<[u8]>,
    pub(super) labels: Vec<u32>,
    pub(super) nlri_fields: Option<String>,
    pub(super) may_be_clients: bool,
}

impl Route {
    pub(super) fn of(key: &Key, path: &Stored) -> Option<Route> {
        let attrs = Attributes::parse(&path.attrs).ok()?;
        let other = |it: bgp::OtherAttribute| OtherAttribute {
            code: it.code,
            value: it.value.iter().map(|byte| format!("{byte:02x}")).collect(),
        };
        // Our decoder keeps no more of those that Stratus would not pass on.
        let dropped = attrs.dropped().map(|(code, bytes)| OtherAttribute {
            code,
            value: format!("({bytes} bytes)"),
        });
        Some(Route {
            prefix: key.to_string(),
            from: path.from,
            may_be_clients: path.may_be_clients,
            lacks_next_hop: path.from.is_some() && attrs.next_hop.is_unspecified(),
            next_hop: attrs.next_hop,
            as_path: attrs.as_path.to_string(),
            origin: attrs.origin.to_string(),
            local_pref: attrs.local_pref,
            med: attrs.med,
            communities: attrs.communities_as_text(),
            originator_id: attrs.originator_id,
            labels: path.labels.clone(),
            nlri_fields: path.nlri_fields.clone(),
            other_attributes: attrs.other_attributes().map(other).chain(dropped).collect(),
            cluster_list: attrs.cluster_list.clone(),
        })
    }

    /// How sure it is that both come from one announcement, which policy may have changed since.
    /// None if they do not.
    pub(super) fn kinship(&self, other: &Route) -> Option<usize> {
        let is_same_source = match (
            self.from.zip(other.from),
            self.originator_id.zip(other.originator_id),
        ) {
            (Some((ours, theirs)), _) => ours == theirs,
            (_, Some((ours, theirs))) => ours == theirs,
            _ => self.next_hop == other.next_hop,
        };
        let alike = [
            self.next_hop == other.next_hop,
            self.as_path == other.as_path,
        ];
        is_same_source.then(|| alike.into_iter().filter(|&it| it).count())
    }

    /// Whether both have reached their reflectors from one originator, through the same other reflectors.
    pub(super) fn came_like(&self, other: &Route) -> bool {
        self.originator_id == other.originator_id
            && self.earlier_clusters() == other.earlier_clusters()
            && self.kinship(other).is_some()
    }

    /// The id of the reflector that passed it on last.
    pub(super) fn last_cluster(&self) -> Option<Ipv4Addr> {
        self.cluster_list.first().copied()
    }

    fn earlier_clusters(&self) -> &[Ipv4Addr] {
        self.cluster_list.get(1..).unwrap_or_default()
    }

    /// Makes it a path that the cluster with this id passed on last, if any did.
    pub(super) fn set_last_cluster(&mut self, id: Ipv4Addr) {
        (self.cluster_list.iter_mut().take(1)).for_each(|it| *it = id);
    }

    /// What RT-constrain goes by: route targets, and the ES-import targets of EVPN.
    pub(super) fn targets(&self) -> impl Iterator<Item = &String> {
        let starts = ["rt:", "0x0002", "0x0102", "0x0202", "0x0602"];
        (self.communities.iter()).filter(move |it| starts.iter().any(|start| it.starts_with(start)))
    }

    pub(super) fn has_extended_communities(&self) -> bool {
        self.communities.iter().any(|it| is_extended(it))
    }

    /// Leaves only what every router's MRT dump has.
    pub(super) fn keep_what_dumps_have(&mut self, has_extended_communities: bool) {
        self.other_attributes.clear();
        self.cluster_list.clear();
        (self.communities).retain(|it| has_extended_communities || !is_extended(it));
    }

    /// Each attribute in which `theirs` differs: its name, and a phrase with both values.
    pub(super) fn differences(&self, theirs: &Route) -> Vec<(&'static str, String)> {
        let pairs = self.attributes().into_iter().zip(theirs.attributes());
        let is_known = |name| name != NEXT_HOP || !theirs.lacks_next_hop;
        let differing = pairs.filter(|(ours, theirs)| ours != theirs && is_known(ours.0));
        let phrase = |((name, ours), (_, theirs))| {
            (name, format!("{name} is {ours} here and {theirs} there"))
        };
        differing.map(phrase).collect()
    }

    fn attributes(&self) -> [(&'static str, String); 10] {
        let sorted = |mut items: Vec<String>| {
            items.sort();
            items.dedup();
            format!("[{}]", items.join(" "))
        };
        let others = self
            .other_attributes
            .iter()
            .map(|it| format!("{}={}", it.code, it.value));
        [
            (NEXT_HOP, self.next_hop.to_string()),
            (
                "the AS path",
                format!("[{}]", with_sorted_sets(&self.as_path)),
            ),
            ("the origin", self.origin.clone()),
            (
                "LOCAL_PREF",
                self.local_pref.unwrap_or(DEFAULT_LOCAL_PREF).to_string(),
            ),
            ("MED", self.med.unwrap_or(0).to_string()),
            ("the list of communities", sorted(self.communities.clone())),
            ("CLUSTER_LIST", format!("{:?}", self.cluster_list)),
            ("the label", format!("{:?}", self.labels)),
            (
                NLRI_FIELDS,
                self.nlri_fields.as_deref().unwrap_or("unknown").to_owned(),
            ),
            ("the list of other attributes", sorted(others.collect())),
        ]
    }
}

fn is_extended(community: &str) -> bool {
    community.starts_with(['r', '0']) && community.contains(['r', 'x'])
}

/// An AS_SET has no order.
fn with_sorted_sets(as_path: &str) -> String {
    let items = as_path.split(' ').map(|item| match item.strip_prefix('{') {
        Some(set) => {
            let mut members = Vec::from_iter(set.trim_end_matches('}').split(','));
            members.sort_by_key(|it| (it.len(), *it));
            members.dedup();
            format!("{{{}}}", members.join(","))
        }
        None => item.to_owned(),
    });
    Vec::from_iter(items).join(" ")
}

/// Such as "the path from 192.0.2.1 via 192.0.2.9 [64500 64501]".
impl std::fmt::Display for Route {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("the path")?;
        if let Some(source) = self.from.or(self.originator_id.map(IpAddr::V4)) {
            write!(f, " from {source}")?;
        }
        if !self.lacks_next_hop {
            write!(f, " via {}", self.next_hop)?;
        }
        write!(f, " [{}]", self.as_path)
    }
}
