//! Peers. A peer's settings come from the configuration, its owner from the map, and the state of its
//! session from that owner.

pub(super) mod lags;
pub(super) mod quarantine;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::IpAddr;

use axum::Json;
use axum::extract::{Path, Query, State};
use cluster::{Map, NodeId};
use config::Config;
use node::Clearing;
use node::observe::PeerInfo;

use super::model::{Cleared, Peer, PeerOrder, PeerQuery, Peers, ShutdownMessage};
use super::questions::{Question, owns};
use super::{Api, Failure, Reply, lock, name_of};
use crate::handle::{ANSWER_TIMEOUT, STATUS_POLL};

pub(super) async fn list(State(api): State<Api>, Query(query): Query<PeerQuery>) -> Reply<Peers> {
    let map = api.view().await?.map;
    let config = &api.running(&map)?.config;
    let poll = api
        .ask_all::<(Vec<PeerInfo>, _)>(&map, Question::PeersOfSlots)
        .await;
    let (slots, silent_nodes) = (poll.known_slots(&map), poll.lacking(&map));
    api.catch_up_on_events(&map).await?;
    let is_known = |address| slots.contains(&map.slot_of(address));

    let mut known = BTreeMap::new();
    for address in api.expected_peers(config) {
        known.insert(address, is_known(address).then(|| PeerInfo::idle(address)));
    }
    for (node, (peers, _)) in poll.answers {
        let counts = |info: &PeerInfo| match is_known(info.address) {
            true => owns(&map, node, map.slot_of(info.address)),
            false => info.session.is_some(),
        };
        let reported = peers.into_iter().filter(counts);
        known.extend(reported.map(|info| (info.address, Some(info))));
    }

    let search = query.search.unwrap_or_default().to_lowercase();
    let mut peers = Vec::new();
    for (address, info) in known {
        peers.push(describe(&api, &map, config, address, info)?);
    }
    peers.retain(|peer| fits(peer, &search));
    if query.sort == Some(PeerOrder::Churn) {
        peers.sort_by_cached_key(|peer| {
            let counters = peer.session.as_ref().and_then(|it| it.counters.as_ref());
            Reverse(counters.map(|it| (it.churn_per_minute, it.received.changes())))
        });
    }
    let total = peers.len();
    peers.truncate(query.limit.unwrap_or(total));
    Ok(Json(Peers {
        total,
        silent_nodes,
        peers,
    }))
}

impl Api {
    /// The peers that are shown also without a connection: those that have an entry of their own, or have had an error.
    pub(super) fn expected_peers(&self, config: &Config) -> Vec<IpAddr> {
        let entries = config.peers().map(|(range, _)| range);
        let single = entries.filter(|range| range.prefix_len() == range.max_prefix_len());
        let disabled = config.router.disabled_peers.keys().copied();
        let mut gone = lock(&self.events).log.peers_with_errors();
        gone.retain(|&address| config.peer(address).is_some());
        Vec::from_iter(single.map(|range| range.addr()).chain(disabled).chain(gone))
    }
}

fn fits(peer: &Peer, search: &str) -> bool {
    if search.is_empty() {
        return true;
    }
    let asn = peer.session.as_ref().and_then(|session| session.asn);
    let asn = asn.map(|asn| format!("as{asn}"));
    let optional = [&asn, &peer.group, &peer.description].map(|text| text.as_deref());
    let optional = optional.map(Option::unwrap_or_default).join(" ");
    let text = format!(
        "{} {} {} {optional}",
        peer.address,
        peer.shown_state(),
        peer.owner
    )
    .to_lowercase();
    search.split_whitespace().all(|word| text.contains(word))
}

pub(super) async fn one(State(api): State<Api>, Path(address): Path<IpAddr>) -> Reply<Peer> {
    let map = api.view().await?.map;
    let info = api.ask(&map, owner(&map, address)?, Question::Peer(address));
    let info = info.await.ok();
    api.catch_up_on_events(&map).await?;
    describe(&api, &map, &api.running(&map)?.config, address, info).map(Json)
}

pub(super) async fn clear(
    State(api): State<Api>,
    Path(address): Path<IpAddr>,
    Query(shutdown): Query<ShutdownMessage>,
) -> Reply<Cleared> {
    api.require_speaking().await?;
    let running = api.in_force().await?;
    let at_risk = api.at_risk_without(&running.config, address).await;
    let map = api.view().await?.map;
    let (owner, question) = (
        owner(&map, address)?,
        Question::Clear(address, shutdown.message),
    );
    let unconfirmed = || {
        Failure::unavailable(format!(
            "the nodes that hold the sessions of {address} did not confirm this in time; it may \
             still take effect, so look at `stratus show peer`, and try again"
        ))
    };
    let clearing = api.try_to_ask::<Option<Clearing>>(owner, question).await;
    let moving = || {
        Failure::unavailable("this peer is moving to another node; nothing was done, so try again")
    };
    let clearing = clearing.ok_or_else(unconfirmed)?.ok_or_else(moving)?;
    if clearing.is_empty() {
        return Err(Failure::not_found(format!(
            "{address} has no session, and is not held down"
        )));
    }
    let committed = async {
        let question = || Question::IsCleared(clearing.clone());
        while api.try_to_ask(owner, question()).await != Some(true) {
            tokio::time::sleep(STATUS_POLL).await;
        }
    };
    let committed = tokio::time::timeout(ANSWER_TIMEOUT, committed).await;
    committed.map_err(|_| unconfirmed())?;
    // It is done, whatever has become of the majority since.
    let info = api.try_to_ask(owner, Question::Peer(address)).await;
    _ = api.catch_up_on_events(&map).await;
    let peer = describe(&api, &map, &api.running(&map)?.config, address, info)?;
    Ok(Json(Cleared { peer, at_risk }))
}

fn slot(map: &Map, address: IpAddr) -> Result<&cluster::Slot, Failure> {
    let slot = map.slot(map.slot_of(address));
    slot.ok_or_else(|| Failure::unavailable("peers have not been placed yet"))
}

pub(super) fn owner(map: &Map, address: IpAddr) -> Result<NodeId, Failure> {
    Ok(slot(map, address)?.owner)
}

/// `info` is missing if the owner did not answer, or has yet to take the slot over.
pub(super) fn describe(
    api: &Api,
    map: &Map,
    config: &Config,
    address: IpAddr,
    info: Option<PeerInfo>,
) -> Result<Peer, Failure> {
    let (slot, configured) = (slot(map, address)?, config.entry_for(address.into()));
    let state = match info.as_ref().map(|info| &info.session) {
        _ if config.router.disabled_peers.contains_key(&address) => "disabled",
        _ if map.quarantine.holds_peer(address) => "quarantined",
        _ if info.as_ref().is_some_and(|info| info.hold_down.is_some()) => "held-down",
        Some(Some(session)) => &session.state,
        _ if configured.is_none() => "unconfigured",
        Some(None) => "idle",
        None => "unknown",
    };
    let state = state.to_owned();
    let info = info.unwrap_or_else(|| PeerInfo::idle(address));
    let log = &lock(&api.events).log;
    Ok(Peer {
        address,
        state,
        drained: config.router.drained_peers.contains(&address),
        group: configured.map(|peer| peer.group.name.clone()),
        role: configured.map(|peer| peer.group.role),
        description: configured.and_then(|peer| peer.description.clone()),
        owner: name_of(map, slot.owner),
        standbys: slot.standbys.iter().map(|s| name_of(map, s.node)).collect(),
        session: info.session,
        hold_down: info.hold_down,
        last_error: log.last_error(address),
        last_error_time_ms: log.last_error_time_ms(address),
        flaps: log.flaps(address),
        refused_connection: info.refused_connection,
    })
}
