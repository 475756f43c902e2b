//! From the file as written to a configuration that can be trusted.
//!
//! Whatever could never work is refused here, at the place where it was written: a name that
//! refers to nothing, an address used twice, settings that contradict each other.

mod groups;
mod nodes;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use crate::check::{Checked, as_number, one_of_each_family, require};
use crate::file::{self, File};
use crate::keys::{self, KeyChains};
use crate::local_addresses::ServiceAddresses;
use crate::overrides::Overrides;
use crate::policy::{Age, Policies, Strictness};
use crate::{Config, Footprint, Group, LocationId, Router, location, memory, timing};
use groups::peers;
use nodes::{nodes, steering};

pub(crate) const DEFAULT_CERTIFICATES: &str = "certs";

/// Twice the largest cluster that we measure.
const DEFAULT_MAX_SESSIONS: u32 = 100_000;

/// What groups are made of.
struct Parts<'a> {
    policies: Policies<'a>,
    locations: BTreeMap<&'a str, LocationId>,
    key_chains: KeyChains<'a>,
    strictness: Strictness,
    router: &'a Router,
    addresses: ServiceAddresses<'a>,
    /// Those made so far: the file's, and the copies for peers that differ.
    groups: Vec<Arc<Group>>,
}

/// `most_bytes` is what its policies may take once compiled.
pub(crate) fn config(
    (file, overrides): (&File, &Overrides),
    text: &str,
    age: Age,
    most_bytes: usize,
) -> Checked<Config> {
    let router = router(&file.router)?;
    require(
        router.addresses.iter().all(|&it| bgp::is_host(it)) || age == Age::Saved,
        &file.router.addresses,
        "a service address is sent as a next hop, and no router can forward to one of these",
        "use unicast addresses that are not reserved, loopback or link-local",
    )?;
    let has_roles = file.group.values().any(|it| it.local_role.is_some());
    let (steering, nodes) = (steering(file, &router)?, nodes(file, &router)?);
    let strictness = Strictness {
        age,
        has_roles: has_roles || overrides.have("local_role"),
        has_caches: file.rpki.is_some(),
    };
    let mut parts = Parts {
        policies: Policies::new(file, text, strictness, most_bytes)?,
        locations: location::ids(&file.igp)?,
        key_chains: keys::chains(&file.key_chain)?,
        strictness,
        router: &router,
        addresses: ServiceAddresses::new(&router, &nodes, &steering.vips),
        groups: Vec::new(),
    };
    if age == Age::New {
        nodes::require_unused_vips(file, &nodes)?;
    }
    let peers = peers(file, overrides, &mut parts)?;
    let own_group = groups::of_own_source(&mut parts)?;
    let own_ids = peers.values().filter_map(|it| it.group.import.cluster_id());
    let certificates = file
        .cluster
        .certificates
        .as_deref()
        .unwrap_or(DEFAULT_CERTIFICATES);
    Ok(Config {
        has_rt_constrain: (parts.groups.iter())
            .any(|it| it.families.contains(bgp::Family::RtConstrain)),
        membership_groups: (parts.groups.iter())
            .filter(|it| it.rt_constrain.sends_memberships)
            .map(|it| (it.ranking_in(bgp::Family::RtConstrain), it.clone()))
            .collect(),
        service_addresses: parts.addresses.all.clone(),
        steering,
        nodes,
        reflector_ids: own_ids.chain([router.cluster_id]).collect(),
        internal_asns: (peers
            .values()
            .filter(|it| it.group.role != crate::Role::Ebgp))
        .flat_map(|it| it.group.local_as.in_open)
        .filter(|&asn| asn != router.asn)
        .collect(),
        locations: location::locations(&file.igp, &parts.groups, age)?,
        tracked: location::tracked(&file.igp)?,
        rpki: file.rpki.as_ref().map(crate::Rpki::of).transpose()?,
        cluster_id: crate::identity::cluster_id(&file.cluster)?,
        collectors: crate::bmp::collectors(&file.bmp, &router)?,
        syslog_servers: crate::syslog::servers(&file.syslog)?,
        is_standalone: file.cluster.standalone,
        certificates: certificates.into(),
        timing: timing::timing(&file.cluster)?,
        restart: crate::restart::of_router(&file.router, peers.iter().map(|(_, it)| &*it.group)),
        memory_budget_bytes: memory::budget_bytes(&file.memory)?,
        routes: crate::originated::routes(&file.route, &parts.addresses.all, age)?,
        own_group,
        drained: crate::drain::peers(&router.drained_peers, &peers),
        peers,
        footprint: Footprint::of_text(text).with(file, parts.groups.len(), parts.policies.bytes()),
        router,
        text: text.to_owned(),
    })
}

fn router(written: &file::Router) -> Checked<Router> {
    require(
        !written.router_id.is_unspecified(),
        &written.router_id,
        "a router id cannot be zero",
        "use the IPv4 service address",
    )?;
    require(
        !written.addresses.is_empty(),
        &written.addresses,
        "there is no service address",
        "give the address that peers connect to",
    )?;
    Ok(Router {
        asn: as_number(&written.asn)?,
        router_id: *written.router_id,
        cluster_id: written.cluster_id.unwrap_or(*written.router_id),
        addresses: one_of_each_family(&written.addresses)?,
        disabled_peers: disabled_peers(written)?,
        drained_peers: written.drained_peers.clone(),
    })
}

fn disabled_peers(written: &file::Router) -> Checked<BTreeMap<IpAddr, String>> {
    let listed = written.disabled_peers.iter();
    let mut peers: BTreeMap<_, _> = listed.map(|&peer| (peer, String::new())).collect();
    for (peer, text) in &written.shutdown_messages {
        let problem = "a shutdown message has at most 255 bytes";
        require(text.len() <= 255, peer, problem, "shorten it")?;
        let message = peer.parse().ok().and_then(|peer| peers.get_mut(&peer));
        let remedy = "add it to `disabled_peers`, or remove its message";
        *message.ok_or_else(|| peer.mistake("this is not a disabled peer", remedy))? = text.clone();
    }
    Ok(peers)
}
