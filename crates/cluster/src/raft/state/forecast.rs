//! What would become of the sessions without some nodes.
//!
//! The [`Layout`] that places the work is run twice, with those nodes and without them, and the two
//! outcomes are held against what the nodes have [reported](super::reports). Only what gets worse
//! counts, so trouble that a departure does not add to keeps no node from going.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ids::{NodeId, SlotId};

use super::State;
use super::layout::{Balance, Layout, Work};
use super::reports::{Doubt, Grade, Reports};
use crate::faults::{Fault, Role};
use crate::load::RouteBytes;
use crate::map::{Holder, Map, Node, Shard};

/// The reports may be off by a node's room divided by this.
const MARGIN: u64 = 32;

/// Up to this share of its room, a node keeps its standby shards and closes no peer.
const EASY_PERCENT: u64 = 40;

/// The respects in which nodes are graded: the two IP versions, and the role.
pub(super) const PEERS: [&str; 3] = ["the IPv4 peers", "the IPv6 peers", "the peers"];

/// Whether the work has yet to begin moving. Once it has, it is not turned back for the margin alone.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Planned,
    Begun,
}

/// How the sessions would fare once all work is where the layout wants it.
pub(super) struct Forecast {
    /// By respect: the best grade of any node that may be given work.
    best: [Grade; 3],
    /// Likewise, for each place at which packets enter: every VIP, or the racks together.
    entrances: Vec<[Grade; 3]>,
    /// Likewise, of the copies of each slot. Any of them can send for its sessions.
    senders: Vec<[Grade; 3]>,
    /// By IP version: whether a sound node that may be given work has a route that has crossed the fabric, or can get one by a hook.
    has_route: [bool; 2],
    /// The most that each node that takes work would hold, also on the way there.
    peaks: BTreeMap<NodeId, RouteBytes>,
}

impl State {
    /// Whether every node would have room for what it holds, were these slots given these preferred nodes.
    pub(crate) fn has_room_for(&self, preferred_nodes: &[(SlotId, NodeId)]) -> bool {
        let mut after = Map::clone(&self.map);
        for &(slot, to) in preferred_nodes {
            Arc::make_mut(&mut after.preferred_nodes).slots[usize::from(slot.0)] = to;
        }
        let [before, forecast] =
            [&*self.map, &after].map(|it| Forecast::of(it, &self.reports, |_| false));
        before.zip(forecast).is_some_and(|(before, forecast)| {
            (forecast.lack_of_room(&before, &after, &self.reports, Stage::Planned)).is_none()
        })
    }

    /// The least route memory that a node in the zone of `node` would have to spare, if all shards were there.
    pub(crate) fn spare_bytes_with_shards_near(&self, node: NodeId) -> u64 {
        let (mut after, settings) = (Map::clone(&self.map), &self.map.settings);
        let preferred_nodes = after.preferred_nodes.with_shards_near(Some(node), settings);
        after.preferred_nodes = Arc::new(preferred_nodes);
        let peaks = Forecast::of(&after, &self.reports, |_| false).map(|it| it.peaks);
        let spare = settings.nodes_in_zone_of(node).filter_map(|it| {
            let room_bytes = self.reports.nodes.get(&it).map_or(0, |it| it.room_bytes);
            let easy_bytes = room_bytes / 100 * EASY_PERCENT;
            Some(easy_bytes.saturating_sub(peaks.as_ref()?.get(&it)?.bytes))
        });
        spare.min().unwrap_or(u64::MAX)
    }
}

impl Forecast {
    /// With the nodes that `go` drained. None if no node is in service.
    pub(super) fn of(
        map: &Map,
        reports: &Reports,
        go: impl Fn(NodeId) -> bool,
    ) -> Option<Forecast> {
        let mut map = map.clone();
        (map.nodes.iter_mut()).for_each(|(&id, node)| node.draining |= go(id));
        let layout = Layout::of(&map)?;
        let peaks = place(&mut map, &layout, reports);
        let grades =
            BTreeMap::from_iter(map.in_service().map(|it| (it, grades(&map, reports, it))));
        let best = |nodes: &mut dyn Iterator<Item = NodeId>| {
            let all = nodes.filter_map(|it| grades.get(&it));
            all.fold([Grade::Nothing; 3], |best, it| {
                [0, 1, 2].map(|at| best[at].max(it[at]))
            })
        };
        let vips = Vec::from_iter(map.vips.iter().map(|&holder| vec![holder]));
        let vips = layout.assign(Work::Vips, &vips, Balance::Even);
        let entrances = match vips.is_empty() {
            true => vec![best(
                &mut map.in_service().filter(|&it| map.attracts_traffic(it)),
            )],
            // A VIP that is tried where it once failed moves on by itself.
            false => Vec::from_iter(vips.iter().map(|&it| {
                let [ipv4, ipv6] = reports.grades(it).map(|it| it.found);
                [ipv4, ipv6, Grade::SendsAndReceives]
            })),
        };
        let sound = best(&mut map.in_service().filter(|&it| layout.is_active(it)));
        let entrances = (entrances.into_iter()).map(|it| [0, 1, 2].map(|at| it[at].min(sound[at])));
        let senders =
            (map.slots.iter()).map(|it| best(&mut it.copies()).map(|it| it.min(Grade::Sends)));
        let has_route = [0, 1].map(|ip| {
            let has_crossed = |node: &NodeId| {
                let grades = reports.grades(*node)[ip];
                layout.is_active(*node) && (!grades.route_is_new || grades.has_hook)
            };
            best(&mut map.in_service().filter(has_crossed))[ip] == Grade::SendsAndReceives
        });
        Some(Forecast {
            has_route,
            best: sound,
            entrances: entrances.collect(),
            senders: senders.collect(),
            peaks,
        })
    }

    /// Which node would lack room once those that are new in `after` run, with as much as the least of the others.
    /// Old nodes keep their copies of sessions until the new ones are whole. Shards move one at a time, so
    /// what a node holds of them only on the way counts just if `is_rezoned`. More nodes are the way out of a
    /// shortage, so they pass unless some node gets fuller than any is now.
    pub(super) fn overfilled_by_addition(
        map: &Map,
        mut after: Map,
        reports: &Reports,
        is_rezoned: bool,
    ) -> Option<String> {
        let is_new = |id: &NodeId| map.settings.node_ids().all(|old| old != *id);
        let added = Vec::from_iter(after.settings.node_ids().filter(is_new));
        let before = Forecast::of(map, reports, |_| false)?;
        let reports = start(&added, map, &mut after, reports)?;
        if !is_rezoned {
            move_shards(&mut after)?;
        }
        let forecast = Forecast::of(&after, &reports, |_| false)?;
        (forecast.lack_of_room(&before, &after, &reports, Stage::Planned))
            .filter(|_| is_rezoned || forecast.fullest(&reports) > before.fullest(&reports))
    }

    /// Which node would lack room in `after`, once those that are `starting` run too and the work has come to
    /// rest. More nodes are the way out of a shortage, so they pass unless some node gets fuller than any is now.
    pub(super) fn overfilled_by_start(
        map: &Map,
        mut after: Map,
        reports: &Reports,
        starting: &[NodeId],
    ) -> Option<String> {
        let reports = start(starting, map, &mut after, reports)?;
        come_to_rest(&mut after, &reports)?;
        let before = Forecast::of(map, &reports, |_| false)?;
        let forecast = Forecast::of(&after, &reports, |_| false)?;
        (forecast.lack_of_room(&before, &after, &reports, Stage::Planned))
            .filter(|_| forecast.fullest(&reports) > before.fullest(&reports))
    }

    /// The percent of its room that the fullest node needs.
    fn fullest(&self, reports: &Reports) -> Option<u64> {
        let percents = self.peaks.iter().filter_map(|(node, peak)| {
            let bytes = peak.bytes.saturating_add(peak.unread_bytes);
            (bytes.saturating_mul(100)).checked_div(reports.nodes.get(node)?.room_bytes)
        });
        percents.max()
    }

    /// Why sessions may end in this one, that would not in the one `before`.
    pub(super) fn harm(
        &self,
        before: &Forecast,
        map: &Map,
        reports: &Reports,
        stage: Stage,
    ) -> Option<String> {
        if let Some(doubt) = describe_doubts(reports).next()
            && self.peaks.keys().ne(before.peaks.keys())
        {
            return Some(format!("sessions might end, as {doubt}"));
        }
        (self.lost_way(before))
            .or_else(|| self.lost_route(before))
            .or_else(|| self.lack_of_room(before, map, reports, stage))
    }

    fn lost_route(&self, before: &Forecast) -> Option<String> {
        let peers = PEERS[(0..2).find(|&ip| before.has_route[ip] && !self.has_route[ip])?];
        Some(format!(
            "{peers} might have no route to the cluster, as the other nodes have only just announced \
             theirs; wait until a peer's packet follows one, or for about 30 s"
        ))
    }

    fn lost_way(&self, before: &Forecast) -> Option<String> {
        let fall = |now: &[[Grade; 3]], before: &[[Grade; 3]]| {
            (now.iter().zip(before)).find_map(|(now, before)| {
                let at = (0..PEERS.len()).find(|&at| now[at] < before[at])?;
                Some((PEERS[at], now[at]))
            })
        };
        let why = match fall(&[self.best], &[before.best]) {
            Some((peers, Grade::Nothing)) => format!("no node that takes work would reach {peers}"),
            Some((peers, _)) => {
                format!("no node that takes work could be counted on to get the packets of {peers}")
            }
            None => match fall(&self.entrances, &before.entrances) {
                Some((peers, _)) => {
                    format!("the packets of {peers} would go to a node that may not get them")
                }
                None => {
                    let (peers, _) = fall(&self.senders, &before.senders)?;
                    format!("some sessions would have no copy on a node that reaches {peers}")
                }
            },
        };
        Some(why + ", and sessions would end")
    }

    fn lack_of_room(
        &self,
        before: &Forecast,
        map: &Map,
        reports: &Reports,
        stage: Stage,
    ) -> Option<String> {
        let short = self.peaks.iter().filter_map(|(node, &peak)| {
            let room_bytes = reports.nodes.get(node)?.room_bytes;
            let margin_bytes = u64::from(stage == Stage::Planned) * room_bytes / MARGIN;
            let grows = before
                .peaks
                .get(node)
                .is_none_or(|it| peak.bytes > it.bytes || peak.unread_bytes > it.unread_bytes);
            let percent = peak.bytes.saturating_mul(100).checked_div(room_bytes)?;
            let room_bytes = room_bytes - margin_bytes;
            let routes_fit = peak.fits(room_bytes);
            let fits = routes_fit && peak.fits_unread(room_bytes);
            (grows && !fits).then_some((percent, node, peak, routes_fit))
        });
        let (percent, node, peak, routes_fit) = short.max_by_key(|&(percent, ..)| percent)?;
        let name = &map.nodes.get(node)?.name;
        if routes_fit {
            return Some(format!(
                "what slow readers have not read would take too much of the memory of {name}, and \
                 some would be closed unless they catch up or `memory.budget_mib` is raised"
            ));
        }
        let kind = match peak.oversized_bytes > peak.bytes / 8 {
            true => ", much of it for oversized attributes",
            false => "",
        };
        Some(format!(
            "routes would take about {percent}% of their share of the memory of {name}{kind}, and \
             peers would be closed unless `memory.budget_mib` is raised beforehand"
        ))
    }
}

/// What is not known about the paths to the peers.
pub(super) fn describe_doubts(reports: &Reports) -> impl Iterator<Item = String> {
    reports.doubts.into_iter().zip(PEERS).filter_map(|(doubt, peers)| {
        let why = match doubt? {
            Doubt::NoProbes => "no probe to UDP port 3785 passes, and any may be the one that does",
            Doubt::NoAnswers => {
                "none of them answers, and probes cannot tell which side of a cut has the router"
            }
            Doubt::Silence => "none of them answers",
        };
        Some(format!("no node is known to reach {peers}: {why}"))
    })
}

/// Puts these nodes into service in `after`, with the least room that any has in `map`.
fn start(nodes: &[NodeId], map: &Map, after: &mut Map, reports: &Reports) -> Option<Reports> {
    let loads = (map.in_service()).filter_map(|it| Some((it, *reports.nodes.get(&it)?)));
    let (model, load) = loads.min_by_key(|(_, it)| it.room_bytes)?;
    let mut reports = reports.clone();
    for it in &after.settings.nodes {
        let id = NodeId::of(&it.name);
        if nodes.contains(&id) {
            let node = Node {
                name: it.name.clone(),
                draining: false,
                fault: None,
                ..map.nodes[&model].clone()
            };
            after.nodes.insert(id, node);
            reports.nodes.insert(id, load);
        }
    }
    Some(reports)
}

/// Moves all slots and shards to where they will end.
fn come_to_rest(map: &mut Map, reports: &Reports) -> Option<()> {
    let layout = Layout::of(map)?;
    place(map, &layout, reports);
    move_shards(map)
}

fn move_shards(map: &mut Map) -> Option<()> {
    let layout = Layout::of(map)?;
    let owners = layout.shard_owners(map, Balance::Even);
    (map.shards.iter_mut().zip(owners)).for_each(|(it, owner)| *it = Shard::new(owner, it.since));
    Some(())
}

fn grades(map: &Map, reports: &Reports, node: NodeId) -> [Grade; 3] {
    let [ipv4, ipv6] = reports.grades(node).map(|it| it.trusted);
    let is_in_failover = (map.nodes.get(&node)).is_some_and(|it| it.fault == Some(Fault::Unheard));
    let by_role = match map.role(node) {
        // A dead peer is enough for a trial, and the node comes back once it is needed. One that helps lowers `trusted`.
        Role::NoVips if is_in_failover => Grade::SendsAndReceives,
        Role::Full => Grade::SendsAndReceives,
        Role::NoVips => Grade::Sends,
        Role::NoSessions | Role::Suspended | Role::OutOfService => Grade::Nothing,
    };
    [ipv4, ipv6, by_role]
}

/// Moves the slots as the leader would: first only as it must, and later to even them out. New copies
/// are made before old ones are dropped, so a node may at some time hold all that it ever has.
fn place(map: &mut Map, layout: &Layout, reports: &Reports) -> BTreeMap<NodeId, RouteBytes> {
    let mut holders = Vec::from_iter(map.slots.iter().map(|it| BTreeSet::from_iter(it.copies())));
    for balance in [Balance::Lazy, Balance::Even] {
        let owners = layout.slot_owners(map, balance);
        for ((slot, owner), holders) in map.slots.iter_mut().zip(owners).zip(&mut holders) {
            let since = slot.content_since;
            let standbys = layout.standbys(owner).iter();
            slot.standbys = standbys.map(|&node| Holder { node, since }).collect();
            (slot.owner, slot.joiners, slot.reserves) = (owner, Vec::new(), Vec::new());
            holders.extend(slot.copies());
        }
    }
    // Standbys of shards do not count, as they give way when memory gets short.
    let shards = layout.shard_owners(map, Balance::Even);
    let loads = map.in_service().filter_map(|it| reports.nodes.get(&it));
    let loc_rib = loads.map(|it| it.loc_rib).max_by_key(|it| it.bytes);
    let peak = |node| {
        let slots = (holders.iter().enumerate()).filter(|(_, it)| it.contains(&node));
        let shards =
            (0..shards.len()).filter(|&it| shards[it] == node || map.shards[it].owner == node);
        (slots.map(|(number, _)| reports.slot(number)))
            .chain(shards.map(|number| reports.shard(number)))
            .chain(loc_rib)
            .sum()
    };
    let active = map.in_service().filter(|&it| layout.is_active(it));
    active.map(|node| (node, peak(node))).collect()
}
