//! This node's metrics, in the text format of Prometheus.
//!
//! Each node reports only on itself, so that a scrape works, and says so, without a majority.

pub(super) mod per_peer;

use std::fmt::Display;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use cluster::{Map, NodeId, Redundancy, Role, Status};
use node::observe::{BUCKETS_S, Histogram, MemoryStats, PeerInfo, Stats};

use super::{Api, Failure};

const WANTED_COPIES: usize = 3;

#[derive(Default)]
pub(super) struct Text(String);

impl Text {
    pub(super) fn family(&mut self, name: &str, kind: &str, help: &str) {
        self.0 += &format!("# HELP stratus_{name} {help}.\n# TYPE stratus_{name} {kind}\n");
    }

    pub(super) fn sample(&mut self, name: &str, value: impl Display) {
        self.0 += &format!("stratus_{name} {value}\n");
    }

    /// By Prometheus's convention the name says whether it is a counter.
    fn table(&mut self, rows: &[(&str, u64, &str)]) {
        for (name, value, help) in rows {
            let counts = name.ends_with("_total");
            self.family(name, if counts { "counter" } else { "gauge" }, help);
            self.sample(name, value);
        }
    }

    fn histogram(&mut self, name: &str, help: &str, histogram: &Histogram) {
        self.family(name, "histogram", help);
        let bounds = BUCKETS_S.iter().map(f64::to_string).chain(["+Inf".into()]);
        let mut total = 0;
        for (bound, count) in bounds.zip(histogram.counts) {
            total += count;
            self.sample(&format!("{name}_bucket{{le=\"{bound}\"}}"), total);
        }
        self.sample(&format!("{name}_sum"), histogram.sum_s);
        self.sample(&format!("{name}_count"), total);
    }
}

pub(super) async fn metrics(State(api): State<Api>) -> Result<impl IntoResponse, Failure> {
    let status = api.handle.status().await?;
    let ((stats, _), (peers, slots)) = (api.handle.stats().await?, api.handle.peers().await?);
    let me = NodeId::of(&api.handle.name);
    let mut text = Text::default();
    membership(&mut text, &status, me);
    if let Some(map) = status.map.as_ref().filter(|_| status.has_majority) {
        placement(&mut text, map, me, &peers);
        let reported = control::nodes::reported(&status.redundancy, &api.wrong_addresses(map)?);
        redundancy(&mut text, &reported);
        api.outside_metrics(&mut text, map).await?;
    }
    if let Some(map) = &status.map {
        links(&mut text, &status, map, me);
    }
    work(&mut text, &stats);
    turns(&mut text);
    ways(&mut text, &stats);
    super::bmp::metrics(&api, &mut text);
    memory(&mut text, &crate::heap::with_resident(stats).memory);
    let map = status.map.as_deref().filter(|_| status.has_majority);
    api.peer_metrics(&mut text, map, (peers, slots))?;
    Ok(([(CONTENT_TYPE, "text/plain; version=0.0.4")], text.0))
}

#[rustfmt::skip]
fn membership(text: &mut Text, status: &Status, me: NodeId) {
    text.table(&[
        ("ready", status.ready.into(), "Whether this node votes and serves"),
        ("has_majority", status.has_majority.into(), "Whether it is in touch with a majority"),
        ("leader", (status.leader == Some(me)).into(), "Whether it leads the cluster's Raft log"),
        ("settled", status.settled.into(), "Whether nothing is left to copy or move, and no node is suspect"),
        ("config_unsaved", status.faulty_disks.contains(&me).into(), "Whether its disk lacks the configuration in force, as saves fail or take too long"),
        ("link_paths_failed", crate::links::failed_paths() as u64, "The nodes that it hears on only one of two paths"),
    ]);
}

fn links(text: &mut Text, status: &Status, map: &Map, me: NodeId) {
    let named = (status.links.iter()).map(|&(id, link)| (super::name_of(map, id), link));
    let help = "The share of another node's last heartbeats that were lost";
    text.family("link_loss_ratio", "gauge", help);
    for (node, link) in named.clone() {
        text.sample(&format!("link_loss_ratio{{from=\"{node}\"}}"), link.loss);
    }
    let help = "The shortest recent round trip to another node";
    text.family("link_round_trip_seconds", "gauge", help);
    for (node, link) in named {
        let name = format!("link_round_trip_seconds{{from=\"{node}\"}}");
        text.sample(&name, link.round_trip.as_secs_f64());
    }
    let help = "Why this node is out of service or limited, if it is";
    text.family("fault", "gauge", help);
    let fault = map.nodes.get(&me).and_then(|node| node.fault);
    if let Some(fault) = fault.filter(|_| !status.redundancy.unconfirmed.contains_key(&me)) {
        text.sample(&format!("fault{{reason=\"{fault}\"}}"), 1);
    }
}

#[rustfmt::skip]
fn redundancy(text: &mut Text, redundancy: &Redundancy) {
    text.table(&[
        ("degraded", redundancy.degraded.into(), "Whether a node is out of service or limited, or sessions lack a copy"),
        ("failures_tolerated", redundancy.failures_tolerated as u64, "How many more nodes may fail at once with no session lost"),
    ]);
}

#[rustfmt::skip]
fn placement(text: &mut Text, map: &Map, me: NodeId, peers: &[PeerInfo]) {
    let wanted = WANTED_COPIES.min(map.settings.nodes.len());
    let connected = peers.iter().filter(|peer| peer.session.is_some());
    let slots = connected.filter_map(|peer| map.slot(map.slot_of(peer.address)));
    let short = slots.filter(|slot| 1 + slot.standbys.len() < wanted).count();
    let share = control::nodes::node(map, me);
    text.table(&[
        ("config_version", map.settings_version, "The version of the configuration in force"),
        ("nodes_configured", map.settings.nodes.len() as u64, "Nodes in the configuration"),
        ("nodes_in_service", map.in_service().count() as u64, "Nodes that are up or drained"),
        ("nodes_limited", map.in_service().filter(|&node| map.role(node) != Role::Full).count() as u64, "Nodes in service that are suspended, or have lost their ingress addresses or sessions since others reach the peers better"),
        ("quarantined_peers", map.quarantine.cases().count() as u64, "Peers that are quarantined, or some of whose routes are"),
        ("slots", share.slots as u64, "Groups of peers whose sessions this node owns"),
        ("shards", share.shards as u64, "Groups of prefixes for which this node runs the decision process"),
        ("sessions_short_of_copies", short as u64, "Its sessions that lack a standby"),
    ]);
}

fn turns(text: &mut Text) {
    let help = "The processor time of a routing thread's longest turn since the node started";
    text.family("longest_turn_seconds", "gauge", help);
    for (thread, time) in guard::longest_turns() {
        let name = format!("longest_turn_seconds{{thread=\"{thread}\"}}");
        text.sample(&name, time.as_secs_f64());
    }
}

fn ways(text: &mut Text, stats: &Stats) {
    let help = "Its sessions that stalled, and for which a standby sends";
    text.table(&[("detoured_sessions", stats.relayed_sessions, help)]);
    let help = "The known peers whose tables it still awaits after a restart of the cluster";
    text.table(&[("restart_awaited_peers", stats.awaited_peers, help)]);
    let help = "For how long full-size probes from another node have not reached this one";
    text.family("way_broken_seconds", "gauge", help);
    for way in &stats.broken_data_paths {
        let (from, ip) = (&way.from, way.ip_version);
        let via = if way.through_router {
            "router"
        } else {
            "segment"
        };
        let labels = format!("from={from:?},ip=\"{ip}\",via=\"{via}\"");
        text.sample(&format!("way_broken_seconds{{{labels}}}"), way.for_s);
    }
}

#[rustfmt::skip]
fn work(text: &mut Text, stats: &Stats) {
    let count = &stats.counters;
    text.table(&[
        ("sessions", stats.sessions, "Established sessions that this node owns"),
        ("copied_sessions", stats.copied_sessions, "Sessions for which it is a standby (NSR)"),
        ("paths", stats.paths, "Paths in its shards"),
        ("standby_shards", stats.standby_shards, "Shards of other nodes that it can take over without reading them"),
        ("prefixes", stats.prefixes, "Prefixes in its Loc-RIB"),
        ("tombstones", stats.tombstones, "Withdrawn prefixes that it remembers for peers that may still hold them"),
        ("held_down_peers", stats.held_down_peers, "Peers of its session partitions that are refused for having passed a limit"),
        ("update_groups", stats.update_groups, "Update groups: sets of its peers that are sent the same UPDATEs"),
        ("streaming_sessions", stats.streaming_sessions, "Its sessions that keep up, and so share one stream of output with their update group"),
        ("journal_records_total", count.journal_records, "Records of its sessions that have committed on their standbys"),
        ("input_holds_total", count.input_holds, "Times that it had peers' ACKs paused, as a route kept changing during withdraw barriers"),
        ("sessions_established_total", count.sessions_established, "Sessions established here"),
        ("sessions_ended_total", count.sessions_ended, "Established sessions that ended here"),
        ("sessions_taken_over_total", count.sessions_taken_over, "Sessions that it took over from another node (NSR)"),
        ("received_bytes_total", count.received_bytes, "BGP bytes from peers"),
        ("sent_bytes_total", count.sent_bytes, "BGP bytes for peers"),
        ("unsendable_routes_total", count.unsendable_routes, "Routes that fit no UPDATE"),
        ("needless_routes_total", count.needless_routes, "Routes and withdrawals that a stalled peer may not have needed"),
        ("contained_bugs_total", count.contained_bugs, "Panics, endless loops and crashes that input caused"),
        ("refused_packets_total", count.refused_packets, "Packets that were from no peer, damaged or forged"),
        ("bad_signatures_total", count.bad_signatures, "Packets that TCP-MD5 or TCP-AO refused"),
        ("bfd_downs_total", count.bfd_downs, "BFD sessions with peers that were up and went down"),
        ("low_ttls_total", count.low_ttls, "Packets that GTSM refused"),
    ]);
    let help = "How long a batch of best paths takes to commit in the cluster's Raft log";
    text.histogram("commit_duration_seconds", help, &count.commit_time);
    let help = "For a sample of UPDATEs, from their arrival until a peer was sent the result";
    text.histogram("propagation_seconds", help, &count.propagation_time);
}

#[rustfmt::skip]
fn memory(text: &mut Text, memory: &MemoryStats) {
    text.table(&[
        ("memory_budget_bytes", memory.budget_bytes, "The most memory that this node may take"),
        ("memory_resident_bytes", memory.resident_bytes, "What it takes, as the kernel counts"),
        ("memory_routes_budget_bytes", memory.routes_budget_bytes, "The share of the budget that is for routes and sessions"),
        ("memory_routes_bytes", memory.routes_bytes(), "What is used of that share"),
    ]);
    text.family("memory_used_bytes", "gauge", "What each part takes");
    for (part, bytes) in [
        ("adj_ribs_in", memory.adj_ribs_in_bytes),
        ("shards", memory.shards_bytes),
        ("standby_shards", memory.standby_shards_bytes),
        ("loc_rib", memory.loc_rib_bytes),
        ("session_buffers", memory.session_buffers_bytes),
        ("history", memory.history_bytes),
        ("export", memory.export_bytes),
        ("links", memory.links_bytes),
    ] {
        text.sample(&format!("memory_used_bytes{{part=\"{part}\"}}"), bytes);
    }
}
