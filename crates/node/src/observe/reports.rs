//! Plain copies of a worker's state, which can leave its thread and its node.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};
use std::time::{Duration, Instant};

use bgp::{Dialect, Key, WireRoute};
use cluster::{Birth, Map, NodeId, SlotId};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The upper bounds of [`Histogram::counts`], but for the last, which has none.
pub const BUCKETS_S: [f64; 20] = [
    0.0005, 0.001, 0.002, 0.003, 0.005, 0.007, 0.01, 0.015, 0.02, 0.03, 0.05, 0.07, 0.1, 0.15, 0.2,
    0.3, 0.5, 1.0, 2.0, 5.0,
];

/// One node's sizes and counters.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct Stats {
    /// The release that it runs.
    pub release: String,
    /// The commit that this was built from.
    pub commit: String,
    /// Established sessions that it owns.
    pub sessions: u64,
    /// Those of them that keep up, and so share one stream of output with their update group.
    pub streaming_sessions: u64,
    /// Sessions that it copies for other owners.
    pub copied_sessions: u64,
    /// Routes before policy, stale ones too, of the sessions that it owns or copies.
    pub received_routes: u64,
    /// What those routes would take if none shared its attributes with another.
    pub unshared_route_bytes: u64,
    /// Paths in its shards.
    pub paths: u64,
    /// Shards of other nodes whose paths it holds, and so can take over at once.
    pub standby_shards: u64,
    /// Prefixes in its Loc-RIB.
    pub prefixes: u64,
    /// Withdrawn prefixes that it still remembers.
    pub tombstones: u64,
    /// Different ways in which it encodes decisions.
    pub update_groups: u64,
    /// The lag of its slowest peer.
    pub longest_lag_s: f64,
    /// What only ever rises.
    pub counters: Counters,
    /// Its memory budget, and what it is spent on.
    pub memory: MemoryStats,
    /// The peers of its partitions that are held down.
    pub held_down_peers: u64,
    /// The known peers whose tables it still awaits after a restart of the cluster.
    pub awaited_peers: u64,
    /// Its sessions whose peers have answered only since a standby has been sending for them.
    #[serde(rename = "detoured_sessions")]
    pub relayed_sessions: u64,
    /// The ways on which other nodes' probes do not reach it.
    #[serde(rename = "broken_ways")]
    pub broken_data_paths: Vec<BrokenDataPath>,
    /// Under `routed`, its kernel has refused the `gateway_macs`, so forged ARP can end its uplinks.
    pub has_unpinned_gateways: bool,
}

/// A way that peers' packets take, and on which full-size probes are lost.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(rename = "BrokenWay")]
pub struct BrokenDataPath {
    /// The node that sends them.
    pub from: String,
    /// The node that should get them.
    pub to: String,
    /// 4 or 6.
    pub ip_version: u8,
    /// They go through the router to an ingress address of that node, and not straight across the segment.
    pub through_router: bool,
    /// For how many seconds it has been broken.
    pub for_s: u64,
}

/// Adds the named fields of one value to those of another. It does not compile if one is forgotten.
macro_rules! add_up {
    ($sum:expr, $part:expr, $kind:ident { $($number:ident),* ; $($other:ident),* }) => {
        let $kind { $($number,)* $($other,)* } = $part;
        $($sum.$number += $number;)*
    };
}

impl Stats {
    /// A node's figures, from those of its threads.
    pub fn sum(parts: impl IntoIterator<Item = Stats>) -> Stats {
        let mut sum = Stats::default();
        for part in parts {
            add_up!(sum, part, Stats {
                streaming_sessions,
                sessions, copied_sessions, received_routes, paths, prefixes, tombstones, update_groups,
                held_down_peers, awaited_peers, relayed_sessions, unshared_route_bytes, standby_shards;
                release, commit, longest_lag_s, counters, memory, broken_data_paths, has_unpinned_gateways
            });
            sum.commit = commit;
            sum.broken_data_paths.extend(broken_data_paths);
            sum.has_unpinned_gateways |= has_unpinned_gateways;
            (sum.release, sum.longest_lag_s) = (release, sum.longest_lag_s.max(longest_lag_s));
            add_up!(sum.counters, counters, Counters {
                journal_records, input_holds,
                sessions_established, sessions_ended, sessions_taken_over, received_bytes, sent_bytes,
                unsendable_routes, needless_routes, contained_bugs, refused_packets, bad_signatures, low_ttls, bfd_downs;
                commit_time, propagation_time
            });
            sum.counters.commit_time.merge(&commit_time);
            sum.counters.propagation_time.merge(&propagation_time);
            add_up!(sum.memory, memory, MemoryStats {
                budget_bytes, resident_bytes, used_bytes, routes_budget_bytes, adj_ribs_in_bytes,
                shards_bytes, loc_rib_bytes, session_buffers_bytes, history_bytes, export_bytes,
                links_bytes, default_budget_bytes, standby_shards_bytes;
            });
        }
        sum
    }
}

/// One node's memory, in bytes.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct MemoryStats {
    /// The most that the process may take.
    pub budget_bytes: u64,
    /// What that would be without `memory.budget_mib`.
    pub default_budget_bytes: u64,
    /// What it takes, as the kernel counts.
    pub resident_bytes: u64,
    /// The sum of the parts below.
    pub used_bytes: u64,
    /// The share of the budget that is for the next four parts. Peers are closed to keep to it.
    pub routes_budget_bytes: u64,
    /// Routes before policy, of the sessions that it owns or copies.
    pub adj_ribs_in_bytes: u64,
    /// Paths in its shards.
    pub shards_bytes: u64,
    /// Best paths, and withdrawn prefixes that it still remembers.
    pub loc_rib_bytes: u64,
    /// Input that is not parsed, and output that is not acknowledged.
    pub session_buffers_bytes: u64,
    /// Paths in the shards that it stands by for. They are dropped before routes fill half of their share.
    pub standby_shards_bytes: u64,
    /// Recent changes, which spare clients needless UPDATEs.
    pub history_bytes: u64,
    /// Encoded UPDATEs that sessions share, and the plans of big passes.
    pub export_bytes: u64,
    /// Journals and routes on their way to and from other nodes.
    pub links_bytes: u64,
}

impl MemoryStats {
    /// What is used of `routes_budget_bytes`.
    pub fn routes_bytes(&self) -> u64 {
        self.adj_ribs_in_bytes + self.shards_bytes + self.loc_rib_bytes + self.session_buffers_bytes
    }
}

/// Why a peer is refused, and for how much longer.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct HoldDownInfo {
    /// The limit that it passed.
    pub reason: String,
    /// It begins again if its cause is still there by then.
    pub left_s: u64,
}

/// Counts that start with the process, or with its last return to the cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct Counters {
    /// Sessions that were established here.
    pub sessions_established: u64,
    /// Established sessions that ended here, or were lost with all their copies while it led.
    pub sessions_ended: u64,
    /// Established sessions that came here from another owner.
    pub sessions_taken_over: u64,
    /// Records of its sessions that have committed on their standbys.
    pub journal_records: u64,
    /// How often its shards have had peers' ACKs paused, so that a withdraw barrier would be quiet.
    pub input_holds: u64,
    /// BGP bytes from peers.
    pub received_bytes: u64,
    /// BGP bytes for peers.
    pub sent_bytes: u64,
    /// Routes withheld from an update group because no UPDATE could carry them.
    pub unsendable_routes: u64,
    /// Routes and withdrawals sent to peers that may not have needed them, as what those held had been shed.
    pub needless_routes: u64,
    /// Panics, endless loops and crashes that a route or a message caused, and that were contained.
    pub contained_bugs: u64,
    /// Packets from strangers, and damaged or wrongly signed ones.
    pub refused_packets: u64,
    /// Those of them whose TCP-MD5 or TCP-AO signature was missing, wrong or unexpected.
    pub bad_signatures: u64,
    /// Those of them that came from further away than `ttl_security` allows.
    pub low_ttls: u64,
    /// BFD sessions with peers that were up and went down.
    pub bfd_downs: u64,
    /// For each batch of decisions, the time from proposing it to having it back from the log.
    pub commit_time: Histogram,
    /// For a sample of the input, the time from its packet until a peer was sent the result.
    pub propagation_time: Histogram,
}

/// Times, counted in buckets that end at 0.5, 1, 2, 3, 5, 7, 10, 15, 20, 30, 50, 70, 100, 150, 200,
/// 300, 500, 1,000, 2,000 and 5,000 ms, and one for the rest.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct Histogram {
    /// How many fell into each bucket.
    pub counts: [u64; BUCKETS_S.len() + 1],
    /// Their sum.
    pub sum_s: f64,
}

impl Histogram {
    fn merge(&mut self, other: &Histogram) {
        (self.counts.iter_mut().zip(other.counts)).for_each(|(sum, count)| *sum += count);
        self.sum_s += other.sum_s;
    }

    pub(crate) fn add(&mut self, time: Duration) {
        let time_s = time.as_secs_f64();
        self.counts[BUCKETS_S.partition_point(|&bound| bound < time_s)] += 1;
        self.sum_s += time_s;
    }
}

/// A peer, as its owner sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerInfo {
    /// Its address.
    pub address: IpAddr,
    /// Its established connection, or else any other.
    pub session: Option<SessionInfo>,
    /// The name of its established session.
    pub established: Option<rib::SessionId>,
    /// How its established session speaks.
    pub dialect: Option<Dialect>,
    /// The OPEN with which it began that session, or nothing.
    pub open: std::sync::Arc<[u8]>,
    /// The route targets that it has asked for, unless it takes all. Lists for other nodes leave it out, as it can be long.
    pub filter: Option<rib::TargetFilter>,
    /// Set while it is refused for having passed a limit.
    pub hold_down: Option<HoldDownInfo>,
    /// Why its SYN has lately been dropped, while it has no established session.
    pub refused_connection: Option<String>,
}

impl PeerInfo {
    /// A peer of which nothing is known.
    pub fn idle(address: IpAddr) -> PeerInfo {
        PeerInfo {
            address,
            session: None,
            established: None,
            dialect: None,
            open: Default::default(),
            filter: None,
            hold_down: None,
            refused_connection: None,
        }
    }
}

/// A connection with a peer.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SessionInfo {
    /// "open-sent", "open-confirm", "established", "restarting" or "closing".
    pub state: String,
    /// The peer's AS, once its OPEN has come.
    pub asn: Option<u32>,
    /// Its BGP identifier.
    pub router_id: Option<Ipv4Addr>,
    /// The hold time agreed on.
    pub hold_time_s: Option<u16>,
    /// The key that we sign with: "password", or such as "key 2 of clients, TCP-AO hmac-sha-1-96".
    pub key: Option<String>,
    /// The families agreed on.
    pub families: Vec<String>,
    /// Those that our OPEN had, and the peer's lacked.
    pub families_only_we_offer: Vec<String>,
    /// Those that the peer's OPEN had, and ours lacked. A family that Stratus does not know is not listed.
    pub families_only_it_offers: Vec<String>,
    /// The further capabilities agreed on, such as "graceful-restart" or "add-path-send".
    pub capabilities: Vec<String>,
    /// How long it has been established, on whichever nodes.
    pub uptime_s: Option<u64>,
    /// How often it has changed owners.
    pub moves: u32,
    /// Routes that the peer has announced, before policy.
    pub routes: u64,
    /// The most that it may announce.
    pub max_prefixes: Option<u32>,
    /// Whether it has reached the warning level.
    pub near_max_prefixes: bool,
    /// What its routes take before policy, on its owner and again on each standby.
    pub adj_rib_in_bytes: u64,
    /// BGP bytes from the peer.
    pub received_bytes: u64,
    /// BGP bytes that the peer has acknowledged.
    pub sent_bytes: u64,
    /// Bytes that wait for room in the peer's window.
    pub backlog_bytes: u64,
    /// The age of the oldest decision that has yet to be written for it, to about 0.1 s.
    pub lag_s: f64,
    /// Its messages, announcements and withdrawals. A node of an earlier release tells none.
    pub counters: Option<super::SessionCounters>,
    /// UPDATEs that RFC 7606 had to handle.
    pub faulty_updates: u64,
    /// In how many seconds its last stale route goes, unless it is announced again.
    pub stale_left_s: Option<u32>,
    /// The families in which its stale routes are long-lived, and so rank last.
    pub long_lived_stale: Vec<String>,
    /// Its first table waits, as the cluster has restarted and known peers have yet to send theirs.
    pub deferred: bool,
    /// How many route target memberships it has sent, if it has RT-constrain.
    pub memberships: Option<u64>,
    /// It is sent only the VPN routes that those ask for, as none of them is the default target.
    pub constrained: bool,
    /// Our End-of-RIB in the VPN families waits for its own in `rt-constrain`.
    pub awaits_memberships: bool,
    /// Its BFD, if its group has that.
    pub bfd: Option<crate::BfdInfo>,
    /// What its group's limits are compared with.
    pub conduct: config::Conduct,
}

/// A route whose attributes are still canonical bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RawRoute {
    /// Where it leads.
    pub key: Key,
    /// The labels in its NLRI.
    pub labels: Vec<u32>,
    /// The peer that sent it.
    pub from: IpAddr,
    /// Its attribute set.
    pub attrs: Vec<u8>,
}

impl RawRoute {
    /// Copies a route as its peer sent it.
    pub fn received(route: WireRoute<'_>, from: IpAddr, attrs: &[u8]) -> Option<RawRoute> {
        let (key, labels) = route.describe()?;
        Some(RawRoute {
            key,
            labels,
            from,
            attrs: attrs.to_vec(),
        })
    }
}

/// One path of one peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PathName {
    /// The peer that sent it.
    pub from: IpAddr,
    /// Where it leads.
    pub key: Key,
    /// Which of that peer's it is.
    pub which: rib::WhichPath,
}

/// How a path did in the decision process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RankedPath {
    /// The path, after import.
    pub route: RawRoute,
    /// The id that the peer gave it with ADD-PATH, or 0.
    pub path_id: u32,
    /// The cost of its next hop.
    pub igp_cost: u32,
    /// The best path has none.
    pub lost_at: Option<rib::Step>,
}

/// How some paths did, or the bug that weighing them has met.
pub type RankedPaths = Result<Vec<RankedPath>, String>;

/// Some of a worker's events, the oldest first.
#[derive(Clone, Debug)]
pub struct RecentEvents {
    /// The number of the newest, for asking again.
    pub last: u64,
    /// The events.
    pub events: Vec<SessionEvent>,
}

/// A session began, moved or ended.
#[derive(Clone, Debug)]
pub struct SessionEvent {
    /// When.
    pub at: Instant,
    /// Whose it is.
    pub peer: IpAddr,
    /// What happened.
    pub text: String,
    /// What that means for the peer.
    pub effect: Effect,
    /// How much it matters.
    pub severity: Severity,
}

/// How much an event matters. The numbers are syslog's (RFC 5424 section 6.2.1).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Severity {
    /// A node has failed, or a bug was met.
    Error = 3,
    /// A session has failed, or the cluster has less to spare.
    Warning = 4,
    /// Something has come up, or has been changed.
    Notice = 5,
    /// All else.
    #[default]
    Info = 6,
}

/// What an event means for its peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Effect {
    /// Nothing that lasts.
    None,
    /// It has a session, which cannot outlast this life of its slot.
    Up(SlotLife),
    /// Its session of that life has ended, for this reason. The flag is set if it may keep our routes (RFC 4724).
    Down(SlotLife, String, bool),
    /// An error that is no flap, such as the end of a connection that was not established.
    Failed(String),
    /// A connection that was not established has ended without telling of a fault: in a collision, or with no NOTIFICATION.
    Abandoned(String),
    /// Its session has lost its connection, and waits for the peer to restart.
    Restarting(String),
    /// That wait has ended, and the session of that life with it.
    NotBack(SlotLife, String),
}

impl Effect {
    /// The peer's last error, if this is one.
    pub fn error(&self) -> Option<&str> {
        match self {
            Effect::Down(_, reason, _) | Effect::NotBack(_, reason) => Some(reason),
            Effect::Failed(reason) | Effect::Restarting(reason) => Some(reason),
            Effect::None | Effect::Up(_) | Effect::Abandoned(_) => None,
        }
    }

    /// Whether a session has left the state Established.
    pub fn is_flap(&self) -> bool {
        matches!(self, Effect::Down(..) | Effect::Restarting(_))
    }
}

/// Changes when a slot starts empty, without any of its sessions having been seen to end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SlotLife {
    /// That of the cluster.
    pub generation: u64,
    born: Birth,
}

impl SlotLife {
    /// That of the slot of `peer`.
    pub fn of(peer: IpAddr, map: &Map) -> Option<SlotLife> {
        let (generation, born) = (map.generation, map.slot(map.slot_of(peer))?.born);
        Some(SlotLife { generation, born })
    }
}

/// What some sessions have announced, before policy.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Received {
    /// Stale ones too.
    pub routes: u64,
    /// What one copy of them takes.
    pub bytes: u64,
    /// What that would be if none shared its attributes with another.
    pub unshared_bytes: u64,
    /// No route has more paths from them.
    pub most_paths: u64,
    /// No shard has more of them in one family.
    pub most_in_a_shard: u64,
}

impl std::iter::Sum for Received {
    fn sum<I: Iterator<Item = Received>>(parts: I) -> Received {
        let mut sum = Received::default();
        for part in parts {
            add_up!(sum, part, Received { routes, bytes, unshared_bytes, most_paths, most_in_a_shard; });
        }
        sum
    }
}

/// The partitions and shards whose sessions and paths a node's [`Stats`] count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub(crate) slots: BTreeSet<SlotId>,
    pub(crate) shards: BTreeSet<usize>,
}

impl Share {
    /// What `map` gives to `node`.
    pub fn of(node: NodeId, map: &Map) -> Share {
        let slots = (0..).map(SlotId).zip(&map.slots);
        let shards = map.shards.iter().enumerate();
        Share {
            slots: slots
                .filter(|it| it.1.owner == node)
                .map(|it| it.0)
                .collect(),
            shards: shards
                .filter(|it| it.1.owner == node)
                .map(|it| it.0)
                .collect(),
        }
    }

    /// A node's share, if each of its threads knows its own.
    pub fn sum(parts: impl IntoIterator<Item = Option<Share>>) -> Option<Share> {
        parts
            .into_iter()
            .try_fold(Share::default(), |mut sum, part| {
                let Share { slots, shards } = part?;
                sum.slots.extend(slots);
                sum.shards.extend(shards);
                Some(sum)
            })
    }
}
