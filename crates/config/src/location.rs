//! Locations in the network, and how many paths are chosen for each.
//!
//! Optimal route reflection (RFC 9107) runs the decision process once for each location, with the IGP
//! costs as they are from there. ADD-PATH (RFC 7911) runs it again on the paths that are left. The
//! locations of a configuration are all that a shard's owner needs to know of either.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use bgp::Families;
use toml::Value;

use crate::check::{Checked, host_range, range, require};
use crate::file::{self, At};
use crate::longest::Longest;
use crate::policy::Age;
use crate::{AddPath, Group, Igp, LocationId, MOST_PATHS};

/// A decision counts its locations in one byte.
const MOST_LOCATIONS: usize = 1000;

/// Names the costs that are learned from some `routers`. They also depend on the reflector's `own`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct RootId(u64);

impl RootId {
    /// The same in every configuration that has those.
    pub fn of(own: &[IpAddr], routers: &[IpAddr]) -> RootId {
        RootId(crate::fingerprint(&(own, routers)))
    }
}

/// A point in the network from which IGP costs are counted.
#[derive(Clone, Debug)]
pub struct Location {
    /// What decisions call it.
    pub id: LocationId,
    /// Empty for the reflector's own.
    pub name: String,
    /// Learned costs are counted from the first of these that is in the IGP. Without any, none are learned.
    /// With `igp.kernel_table`, the reflector's own location has an address that stands for the table.
    pub routers: Vec<IpAddr>,
    pub(crate) reads_kernel: bool,
    /// The names of its learned costs, and of those of `[igp]`.
    pub root_ids: [RootId; 2],
    /// The cost of each next hop from here, unless it is learned.
    pub igp: Igp,
    /// The most paths to a prefix that any of its groups is sent.
    pub depth: u8,
}

/// No router has an address in ::/96, so one there can name a kernel table as the root of learned costs.
fn kernel_root(table: u32) -> IpAddr {
    Ipv6Addr::from_bits(table.into()).into()
}

impl Location {
    /// The kernel table from which its costs are learned, if any.
    pub fn kernel_table(&self) -> Option<u32> {
        match self.routers[..] {
            [IpAddr::V6(root)] if self.reads_kernel => root.to_bits().try_into().ok(),
            _ => None,
        }
    }

    /// Whether it gets its first `routers` and loses the costs that it `was` configured with. A shard that
    /// changes owner before the learned costs have come would then choose by neither.
    pub fn drops_costs_for_routers(&self, was: &Location) -> bool {
        let (old, new) = (&was.igp, &self.igp);
        let keeps_costs =
            old.default_cost == new.default_cost && old.costs.iter().eq(new.costs.iter());
        was.id == self.id
            && was.routers.is_empty()
            && !self.routers.is_empty()
            && old.has_costs()
            && !keeps_costs
    }
}

pub(crate) fn add_path(
    written: &file::AddPath,
    of_group: Families,
    software: crate::Software,
) -> Checked<AddPath> {
    let count = |send: &At<Value>| {
        let count = match &**send {
            Value::String(word) if word == "all" => Some(MOST_PATHS),
            Value::Integer(count) => u8::try_from(*count).ok(),
            _ => None,
        };
        let usable = count.filter(|count| (1..=MOST_PATHS).contains(count));
        usable.ok_or_else(|| {
            let remedy = format!("write a number from 1 to {MOST_PATHS}, or \"all\"");
            send.mistake("this is not a number of paths that can be sent", remedy)
        })
    };
    if let Some(listed) = &written.families {
        let fits = listed.iter().all(|&it| of_group.contains(it));
        let remedy = "list only families that are among the group's `families`";
        require(
            fits,
            listed,
            "the group lacks one of these families",
            remedy,
        )?;
    }
    let listed = written.families.as_deref().cloned().map(Families::from);
    // FRR 8 offers to receive path ids in every family, and resets its session over one in flowspec.
    let safe = Families::from_iter(of_group.iter().filter(|it| !it.is_flowspec()));
    let sent = listed.unwrap_or(if safe.is_empty() { of_group } else { safe });
    Ok(AddPath {
        families: software.families(listed.unwrap_or(of_group)),
        sent_families: (software.families(sent).iter())
            .filter(|&it| software.reads_path_ids(it))
            .collect(),
        receive: written.receive,
        send: written.send.as_ref().map(count).transpose()?,
    })
}

/// The id of each named location.
pub(crate) fn ids(written: &file::Igp) -> Checked<BTreeMap<&str, LocationId>> {
    let mut ids = BTreeMap::new();
    for name in written.location.keys() {
        let id = LocationId::named(name);
        let problem = format!("there are more than {MOST_LOCATIONS} locations");
        let remedy = "let groups that are near each other share one";
        require(ids.len() < MOST_LOCATIONS, name, &problem, remedy)?;
        let unique = ids.values().all(|&other| other != id);
        let problem = "this name has the same hash as that of another location";
        require(unique, name, problem, "change it a little")?;
        ids.insert(name.as_str(), id);
    }
    Ok(ids)
}

/// The reflector's own location, then the named ones. One without groups counts too, so that its
/// choices are there before a group moves to it.
pub(crate) fn locations(
    written: &file::Igp,
    groups: &[Arc<Group>],
    age: Age,
) -> Checked<Vec<Location>> {
    if let Some(table) = &written.kernel_table {
        let problem = "costs are learned from BGP-LS or from the kernel, and not from both";
        let mut named = written.location.values();
        let has_routers = written.routers.is_some() || named.any(|named| named.routers.is_some());
        require(
            !has_routers,
            table,
            problem,
            "remove this, or every `routers`",
        )?;
    }
    let kernel = Vec::from_iter(
        written
            .kernel_table
            .iter()
            .map(|table| kernel_root(table.get())),
    );
    let location =
        |(id, name): (_, &str), routers: &Option<At<Vec<IpAddr>>>, default_cost, costs| {
            if let Some(routers) = routers {
                let remedy = "list the loopback address of one, or leave this out";
                require(!routers.is_empty(), routers, "this names no router", remedy)?;
                let problem = "`igp.routers` is missing, which says what the reflector can reach";
                require(
                    written.routers.is_some(),
                    routers,
                    problem,
                    "add `routers` under [igp]",
                )?;
            }
            let here = groups.iter().filter(|group| group.location == id);
            let depth = here.filter_map(|group| group.add_path.send).max();
            let own = written.routers.as_deref().unwrap_or(&kernel).as_slice();
            let listed = match id {
                LocationId::OWN => own,
                _ => routers.as_deref().map_or(&[][..], Vec::as_slice),
            };
            Ok(Location {
                id,
                name: name.to_owned(),
                routers: listed.to_vec(),
                reads_kernel: id == LocationId::OWN && !kernel.is_empty(),
                root_ids: [listed, own].map(|it| RootId::of(own, it)),
                // A next hop that the IGP lacks must not beat those with learned costs.
                igp: igp(
                    Option::or(default_cost, listed.first().map(|_| u32::MAX)),
                    costs,
                    age,
                )?,
                depth: depth.unwrap_or(1),
            })
        };
    let own = location(
        (LocationId::OWN, ""),
        &written.routers,
        written.default_cost,
        &written.costs,
    );
    let named = (written.location.iter()).map(|(name, named)| {
        location(
            (LocationId::named(name), name),
            &named.routers,
            named.default_cost,
            &named.costs,
        )
    });
    std::iter::once(own).chain(named).collect()
}

/// A route to the whole of a tracked range is a summary, and would outlast any next hop in it.
pub(crate) fn tracked(written: &file::Igp) -> Checked<Longest<u8>> {
    let mut tracked = Longest::default();
    for text in &written.track {
        let problem =
            "next hops are tracked in the IGP that BGP-LS tells of, or that the kernel has";
        require(
            written.routers.is_some() || written.kernel_table.is_some(),
            text,
            problem,
            "add `routers` under [igp], or `kernel_table`",
        )?;
        let hosts = host_range(text)?;
        tracked.insert(hosts, hosts.max_prefix_len().min(hosts.prefix_len() + 1));
    }
    Ok(tracked)
}

fn igp(default_cost: Option<u32>, written: &BTreeMap<At<String>, u32>, age: Age) -> Checked<Igp> {
    let mut costs = Longest::default();
    for (next_hop, &cost) in written {
        let hosts = host_range(next_hop)?;
        let known = costs.exactly(hosts).copied();
        let is_clear = known.is_none_or(|known| known == cost) || age == Age::Saved;
        require(is_clear, next_hop, "this has two costs", "keep one of them")?;
        // A saved text may have a cost for each spelling. That of the IPv4 address counts.
        if known.is_none() || range(next_hop, next_hop)? == hosts {
            costs.insert(hosts, cost);
        }
    }
    // RFC 9107 section 3.1: a path whose cost is unknown is the least preferred. With no costs, all tie.
    let unknown = if written.is_empty() { 0 } else { u32::MAX };
    Ok(Igp {
        default_cost: default_cost.unwrap_or(unknown),
        costs,
    })
}

#[test]
fn bug_1071_path_ids_are_sent_in_flowspec_only_if_that_is_plainly_meant() {
    use bgp::Family::{Ipv4, Ipv4Flowspec};
    let sends = |keys: &str, families: &[bgp::Family]| {
        let of_group = families.iter().copied().collect();
        let [_, sent] = add_path(
            &toml::from_str(keys).unwrap(),
            of_group,
            crate::Software::default(),
        )
        .ok()
        .unwrap()
        .offered();
        Vec::from_iter(sent.iter())
    };
    assert_eq!(sends("send = 2", &[Ipv4, Ipv4Flowspec]), [Ipv4]);
    assert_eq!(sends("send = 2", &[Ipv4Flowspec]), [Ipv4Flowspec]);
    let listed = "send = 2\nfamilies = ['ipv4-flowspec']";
    assert_eq!(sends(listed, &[Ipv4, Ipv4Flowspec]), [Ipv4Flowspec]);
}
