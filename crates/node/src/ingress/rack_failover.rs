//! A rack that peers do not seem to reach withdraws its routes in a failover, under `routed` steering (I14).
//!
//! It is to a rack what a [`failover`](super::failover) is to a VIP. It takes the whole rack, since the fault may
//! lie in a router or in one of the spine's links, and both IP versions. But a route is not a VIP: every
//! change of it crosses the fabric, and we can only guess which rack a silent peer's packets go to. So:
//!
//! - The peer's owner is the [`IngressMonitor`]. It waits for the fabric to converge, and lets one peer have only
//!   two racks tried, so that a third keeps a steady route.
//! - Each node of the rack keeps its own [`Record`]. Failovers that follow each other grow longer, and after
//!   one that did not help it takes two peers to begin the next, or one that seems to be alive.
//!   Any other gets its failover only just before its session would end, as only that tells a fault from a death.
//! - The failure detector limits a node only while another is better, so the last routes stay.
//! - Under a steering hook there is nothing to guess. Only its target is accused, once the route has had time to move.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use cluster::{Fault, NodeId};
use wire::Mac;

use super::anycast::{CONVERGENCE, LONGEST_CONVERGENCE, LONGEST_HOOK_RUN, hook_target};
use super::failover::{FAILOVER, LONG_FAILOVER, MOST_ACCUSED, REST, version};
use super::probes::racks;
use crate::segments::Silence;
use crate::view::View;

/// How long a failover counts against its rack and its peer. Routers that damp routes have by then
/// forgotten more than half of a flap.
const MEMORY: Duration = Duration::from_secs(20 * 60);
/// So many failovers in a row have the shortest length. Each further one doubles it,
const SHORT_FAILOVERS: u32 = 3;
/// but only so often.
const MOST_DOUBLINGS: u32 = 6;
/// A rest as long as the longest futile failover takes one doubling back.
pub(super) const BACKOFF_DECAY: Duration = FAILOVER.saturating_mul(1 << MOST_DOUBLINGS);
/// A session reports its peer's silence more often than this.
pub(super) const REPORT_LASTS: Duration = Duration::from_secs(3);

/// A rack that has had to come back stays unaccused until the others have had time to withdraw.
const TURN: Duration = Duration::from_secs(3);

/// While all racks are accused none is better, and none withdraws. After so long the first gives way.
const STALEMATE: Duration = Duration::from_secs(1);

/// It goes by its first node.
type Rack = NodeId;

/// What speaks for a failover, beside a peer's silence.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Urgency {
    /// Nothing.
    Silent,
    Alive,
    /// Its session is about to end.
    Expiring,
}

/// What one peer's silence has done lately.
struct Accusations {
    /// The racks that are still to be tried in this silence, the next one last.
    suspects: Option<Vec<Rack>>,
    /// Until then they are spared, as the withdrawal of a limited rack may be enough.
    waits_until: Option<Instant>,
    reported_at: Instant,
    /// The last one that was told.
    accused: Option<Rack>,
    /// Those that have withdrawn for it, and when.
    tried: BTreeMap<Rack, Instant>,
    /// The one on whose failover it has insisted although no other announced, and when.
    last_rack: Option<(Rack, Instant)>,
}

#[derive(Default)]
pub(super) struct IngressMonitor {
    racks: BTreeMap<NodeId, Rack>,
    /// The nodes that announce, and since when.
    announcing: BTreeMap<NodeId, Instant>,
    /// When a rack last gained its first route or lost its last.
    changed_at: Option<Instant>,
    /// When a node last stopped announcing for a fault, which the routers may have yet to notice.
    failed_at: Option<Instant>,
    /// Under a steering hook: its target, and since when.
    target: Option<(NodeId, Instant)>,
    /// For the sessions here.
    peers: BTreeMap<IpAddr, Accusations>,
}

/// Without BFD, the fabric may take a third of the hold time to give a dead rack up.
fn patience(silence: &Silence) -> Duration {
    LONGEST_CONVERGENCE.max(silence.hold_time / 3)
}

/// The peers' hold time is at least three times what a hook's move takes. They then have to answer.
fn time_to_move(silence: &Silence) -> Duration {
    REST + match silence.hold_time {
        Duration::ZERO => LONGEST_HOOK_RUN,
        hold_time => LONGEST_HOOK_RUN.min(hold_time / 3),
    }
}

/// Whether a proven fault keeps a node from announcing, though perhaps in only one IP version.
pub(super) fn is_limited(id: NodeId, view: &View) -> bool {
    let fault = view.map.nodes.get(&id).and_then(|it| it.fault);
    fault.is_some_and(|it| it != Fault::Unheard) && !view.map.attracts_traffic(id)
}

impl IngressMonitor {
    fn open_racks(&self) -> BTreeSet<Rack> {
        let racks = self.announcing.keys().filter_map(|it| self.racks.get(it));
        racks.copied().collect()
    }

    fn nodes_of(&self, rack: Option<Rack>) -> Vec<NodeId> {
        let nodes = self.racks.iter().filter(|&(_, &it)| Some(it) == rack);
        nodes.map(|(&node, _)| node).collect()
    }

    pub(super) fn follow(&mut self, view: &View, now: Instant) {
        let before = self.open_racks();
        self.racks = racks(view);
        let target = hook_target(&view.map).filter(|_| view.config.steering.has_hook);
        if target != self.target.map(|it| it.0) {
            self.target = target.map(|it| (it, now));
        }
        let has_left = |id: &NodeId, _: &mut Instant| !view.map.attracts_traffic(*id);
        for (id, _) in self.announcing.extract_if(.., has_left) {
            let fault = view.map.nodes.get(&id).and_then(|it| it.fault);
            if fault.is_some_and(|it| it != Fault::Unheard) {
                self.failed_at = Some(now);
            }
        }
        for id in (view.map.in_service()).filter(|&it| view.map.attracts_traffic(it)) {
            self.announcing.entry(id).or_insert(now);
        }
        let open = self.open_racks();
        if open != before {
            self.changed_at = Some(now);
        }
        for peer in self.peers.values_mut() {
            if let Some(rack) = peer.accused.filter(|it| !open.contains(it)) {
                peer.tried.insert(rack, now);
            }
            (peer.suspects.iter_mut()).for_each(|all| all.retain(|it| open.contains(it)));
        }
    }

    /// Whether two racks have no proven fault, so that each can be tried while the other announces.
    pub(super) fn has_two_sound_racks(&self, view: &View) -> bool {
        let is_sound = |id: &NodeId| {
            let node = &view.map.nodes[id];
            !node.draining && matches!(node.fault, None | Some(Fault::Unheard))
        };
        let sound = view.map.in_service().filter(is_sound);
        BTreeSet::from_iter(sound.filter_map(|it| self.racks.get(&it))).len() >= 2
    }

    /// Whether every other rack has withdrawn.
    pub(super) fn is_last_rack(&self, node: NodeId) -> bool {
        (self.open_racks().iter()).all(|it| Some(it) == self.racks.get(&node))
    }

    pub(super) fn is_first_rack(&self, node: NodeId) -> bool {
        self.open_racks().first() == self.racks.get(&node)
    }

    /// Whether no node of this one's rack has withdrawn in a failover. They do so one by one, and a peer may
    /// be heard as soon as the first has.
    pub(super) fn is_whole(&self, node: NodeId, view: &View) -> bool {
        let fault = |id| view.map.nodes.get(id).and_then(|it| it.fault);
        let nodes = self.nodes_of(self.racks.get(&node).copied());
        view.map.attracts_traffic(node) && nodes.iter().all(|it| fault(it) != Some(Fault::Unheard))
    }

    /// Where a peer's packets may be going, the likeliest rack last. It was last heard through an
    /// `entry` at some time, unless that was at another owner.
    fn suspects(&self, entry: Option<(NodeId, Instant)>, me: NodeId) -> Vec<Rack> {
        let is_since = |it: Instant| entry.is_none_or(|(_, at)| at < it + CONVERGENCE);
        let entry = entry.and_then(|(node, _)| self.racks.get(&node));
        let mut suspects = Vec::from_iter(self.open_racks());
        suspects.retain(|it| Some(it) == entry || self.changed_at.is_some_and(is_since));
        suspects.sort_by_key(|rack| {
            let nodes = self.nodes_of(Some(*rack));
            let began = nodes.iter().filter_map(|it| self.announcing.get(it)).max();
            let news = began.filter(|&&it| is_since(it));
            (news, Some(rack) == entry, began, nodes.contains(&me))
        });
        suspects.split_off(suspects.len().saturating_sub(MOST_ACCUSED))
    }

    /// The nodes to be told of a peer's silence.
    pub(super) fn accuse(&mut self, silence: &Silence, view: &View, now: Instant) -> Vec<NodeId> {
        let Silence { peer, last, .. } = *silence;
        let with = |mac: &Mac| view.map.nodes.iter().find(|(_, it)| it.mac == mac.0);
        let entry = last.and_then(|(macs, at)| Some((*macs.iter().find_map(with)?.0, at)));
        let is_explained = self
            .failed_at
            .is_some_and(|at| now < at + patience(silence))
            && entry.is_none_or(|(node, _)| !self.announcing.contains_key(&node));
        if let Some(known) = self.peers.get_mut(&peer) {
            known.reported_at = now;
        }
        let is_converging = match self.target {
            Some((_, since)) => now < since + time_to_move(silence),
            None => is_explained || self.changed_at.is_some_and(|at| now < at + REST),
        };
        if is_converging {
            return Vec::new();
        }
        let mut suspects = match self.target {
            Some((target, _)) => Vec::from_iter(self.racks.get(&target).copied()),
            None => self.suspects(entry, view.me),
        };
        // The map does not show whether a limited rack has withdrawn, for this peer or for another.
        // If the peer stays silent, its packets may be going to any rack.
        let is_adrift = suspects.is_empty() && !self.limited(silence, view, now).is_empty();
        if is_adrift {
            suspects = self.suspects(None, view.me);
        }
        let known = self.peers.entry(peer).or_insert(Accusations {
            suspects: None,
            waits_until: None,
            reported_at: now,
            accused: None,
            tried: BTreeMap::new(),
            last_rack: None,
        });
        let is_allowed =
            |it: &Rack| known.tried.len() < MOST_ACCUSED || known.tried.contains_key(it);
        if known.suspects.is_none() {
            known.waits_until = is_adrift.then_some(now + REST);
        }
        known.suspects.take_if(|_| self.target.is_some());
        let suspects = known.suspects.get_or_insert(suspects);
        if known.waits_until > Some(now) {
            return Vec::new();
        }
        let rack = suspects.iter().copied().rfind(is_allowed);
        known.accused = rack.or(known.accused);
        self.nodes_of(rack)
    }

    /// The [limited](is_limited) nodes to be told of a peer's silence. The map does not show whether
    /// they have withdrawn or come back, so any peer's packets may be going to them.
    pub(super) fn limited(&self, silence: &Silence, view: &View, now: Instant) -> Vec<NodeId> {
        let is_explained = (self.failed_at).is_some_and(|at| now < at + patience(silence));
        if is_explained || !self.has_two_sound_racks(view) {
            return Vec::new();
        }
        Vec::from_iter(view.map.in_service().filter(|&it| is_limited(it, view)))
    }

    /// Whether `peer` alone may have the rack of these `nodes` tried. The last rack's failover cuts the others'
    /// short, so a peer could have two take turns without end. But a real fault is always in the same one.
    pub(super) fn may_insist(&mut self, peer: IpAddr, nodes: &[NodeId], now: Instant) -> bool {
        let is_last_rack = nodes.iter().any(|&it| self.is_last_rack(it));
        let rack = nodes.first().and_then(|it| self.racks.get(it));
        let Some((known, &rack)) = self.peers.get_mut(&peer).zip(rack) else {
            return false;
        };
        if is_last_rack {
            if known.last_rack.is_some_and(|(it, _)| it != rack) {
                return false;
            }
            known.last_rack = Some((rack, now));
        }
        true
    }

    /// Whether a peer that was last heard `at` that time has hardly been since one of these `nodes` began
    /// to announce. All peers are probed then, and one is unlikely to have died at just that moment.
    pub(super) fn has_cut_off(&self, nodes: &[NodeId], at: Instant) -> bool {
        let mut began = nodes.iter().filter_map(|it| self.announcing.get(it));
        began.any(|&it| at < it + CONVERGENCE / 2)
    }

    /// The nodes to be told that `peer` has been heard again.
    pub(super) fn hear(&mut self, peer: IpAddr) -> Vec<NodeId> {
        let accused = self.peers.get_mut(&peer).and_then(|it| {
            it.suspects = None;
            it.accused
        });
        self.nodes_of(accused)
    }

    pub(super) fn tick(&mut self, now: Instant) {
        self.peers.retain(|_, it| {
            it.tried.retain(|_, at| now < *at + MEMORY);
            it.last_rack.take_if(|(_, at)| now >= *at + MEMORY);
            // Its session has ended, or moved.
            if now >= it.reported_at + REPORT_LASTS {
                it.suspects = None;
            }
            if now >= it.reported_at + FAILOVER {
                it.accused = None;
            }
            it.suspects.is_some() || it.accused.is_some() || !it.tried.is_empty()
        });
    }
}

#[derive(Clone, Copy)]
struct Failover {
    /// When it began, and from then on when the routes were withdrawn.
    since: Instant,
    has_withdrawn: bool,
    has_helped: bool,
}

/// This node's own failovers.
#[derive(Default)]
pub(super) struct Record {
    failover: Option<Failover>,
    /// How many have followed each other, how many of the last did not help, and when the last ended.
    count: u32,
    futile: u32,
    ended_at: Option<Instant>,
    /// Until when no accusation counts, so that other racks can be tried.
    rests_until: Option<Instant>,
    /// By IP version, since one dead router may have a session in each: the last peer that was silent.
    witnesses: [Option<(IpAddr, Instant)>; 2],
    /// The peers that have had it tried while its rack was the last, and have not been heard since.
    unanswered: BTreeMap<IpAddr, Instant>,
}

impl Record {
    fn stretch(&self, length: Duration) -> Duration {
        length
            * (1 << (self.count + 1)
                .saturating_sub(SHORT_FAILOVERS)
                .min(MOST_DOUBLINGS))
    }

    /// The failover of the last rack has the others announce again, which ends theirs. It is not refused
    /// for what other peers have done, since those may have sent everybody's packets to a faulty rack.
    pub(super) fn handle_silent(
        &mut self,
        peer: IpAddr,
        urgency: Urgency,
        is_last_rack: bool,
        now: Instant,
    ) {
        if is_last_rack && urgency != Urgency::Expiring && self.unanswered.contains_key(&peer) {
            return;
        }
        let before = self.witnesses[version(peer)].replace((peer, now));
        let are_several = before.is_some_and(|(it, at)| it != peer && now < at + REPORT_LASTS);
        let is_due = match urgency {
            _ if self.rests_until > Some(now) => false,
            Urgency::Expiring => true,
            _ if are_several || is_last_rack => are_several,
            Urgency::Alive => self.futile < SHORT_FAILOVERS,
            Urgency::Silent => self.futile == 0,
        };
        if is_due && self.failover.is_none() {
            self.failover = Some(Failover {
                since: now,
                has_withdrawn: false,
                has_helped: false,
            });
        }
        if is_last_rack && self.failover.is_some() {
            self.unanswered.insert(peer, now);
        }
    }

    pub(super) fn handle_answered(&mut self, peer: IpAddr, is_rack_whole: bool) {
        self.unanswered.remove(&peer);
        if let Some(failover) = &mut self.failover {
            failover.has_helped |= !is_rack_whole;
        }
    }

    /// Lets the other racks be tried first, if this one's failover has not begun.
    pub(super) fn give_way(&mut self, now: Instant) {
        let is_stuck = |it: &mut Failover| !it.has_withdrawn && now >= it.since + STALEMATE;
        if self.failover.take_if(is_stuck).is_some() {
            self.rests_until = Some(now + TURN);
            self.unanswered.clear();
        }
    }

    /// Takes in whether the map lets this node announce, and whether probes or its uplinks explain
    /// the silence. Returns whether it is to do without its routes.
    pub(super) fn tick(&mut self, may_announce: bool, is_explained: bool, now: Instant) -> bool {
        self.unanswered.retain(|_, at| now < *at + MEMORY);
        if self.failover.is_none() && self.ended_at.is_some_and(|at| now >= at + MEMORY) {
            (self.count, self.futile) = (0, 0);
        }
        let Some(mut failover) = self.failover.take() else {
            return false;
        };
        if !failover.has_withdrawn && !may_announce && !is_explained {
            (failover.since, failover.has_withdrawn) = (now, true);
            let rest = self.ended_at.map_or(Duration::ZERO, |at| now - at);
            self.count = (self.count.min(SHORT_FAILOVERS + MOST_DOUBLINGS - 1))
                .saturating_sub(rest.div_duration_f32(BACKOFF_DECAY) as u32);
        }
        let length = match (failover.has_withdrawn, failover.has_helped) {
            (false, _) => FAILOVER,
            (true, false) => self.stretch(FAILOVER),
            (true, true) => self.stretch(LONG_FAILOVER),
        };
        let is_needed = failover.has_withdrawn && may_announce;
        if now < failover.since + length && !is_needed && !is_explained {
            self.failover = Some(failover);
        } else if failover.has_withdrawn {
            (self.count, self.ended_at) = (self.count + 1, Some(now));
            self.futile = if failover.has_helped {
                0
            } else {
                self.futile + 1
            };
            self.rests_until = is_needed.then_some(now + TURN);
        }
        self.failover.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::TICK;

    /// The withdrawals in the second hour, if so many peers accuse the node whenever it announces.
    fn flaps(peers: u8, do_answer: bool, is_last_rack: bool) -> usize {
        flaps_with(Urgency::Silent, peers, do_answer, is_last_rack)
    }

    fn flaps_with(urgency: Urgency, peers: u8, do_answer: bool, is_last_rack: bool) -> usize {
        let (mut record, start) = (Record::default(), Instant::now());
        let (mut may_announce, mut flaps) = (true, 0);
        let hour = Duration::from_secs(3600).div_duration_f64(TICK) as u32;
        for tick in 0..2 * hour {
            let now = start + TICK * tick;
            for peer in (0..peers).filter(|_| may_announce) {
                record.handle_silent([10, 0, 0, peer].into(), urgency, is_last_rack, now);
            }
            if do_answer {
                record.handle_answered([10, 0, 0, 0].into(), may_announce);
            }
            let is_in_failover = record.tick(may_announce, false, now);
            flaps += usize::from(may_announce && is_in_failover && tick >= hour);
            may_announce = !is_in_failover;
        }
        flaps
    }

    /// One peer accuses the node and does not answer. The failover ends at once if the node `is_needed`.
    fn is_tried(record: &mut Record, is_alive: bool, is_needed: bool, now: &mut Instant) -> bool {
        let urgency = if is_alive {
            Urgency::Alive
        } else {
            Urgency::Silent
        };
        record.handle_silent([10, 0, 0, 1].into(), urgency, false, *now);
        let is_tried = record.tick(false, false, *now);
        *now += if is_needed { TICK } else { LONG_FAILOVER };
        assert!(!record.tick(is_needed, false, *now));
        is_tried
    }

    /// Bug 3164.
    #[test]
    fn under_a_hook_only_its_target_is_accused_and_not_while_the_route_moves() {
        let node = |name, host| {
            format!(
                "[[node]]\nname = '{name}'\naddress = '10.2.{host}.2:7179'\ngateways = ['10.2.{host}.1']\n"
            )
        };
        let text = "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }\n\
            steering = { mode = 'routed', hook = true, interface = 'eth0' }\n";
        let text = text.to_owned() + &node("a", 0) + &node("b", 1) + &node("c", 2);
        let mut view = View::lone(config::Config::parse(&text).unwrap());
        let (mut monitor, start) = (IngressMonitor::default(), Instant::now());
        let silence = Silence {
            peer: [10, 0, 0, 1].into(),
            last: None,
            hold_time: Duration::from_secs(18),
            is_expiring: false,
        };
        for (name, at_s) in [("b", 0), ("a", 8)] {
            let (map, at) = (
                std::sync::Arc::make_mut(&mut view.map),
                start + Duration::from_secs(at_s),
            );
            let sound = map.nodes[&view.me].clone();
            map.nodes
                .extend(["b", "c"].map(|it| (NodeId::of(it), sound.clone())));
            map.hook_target = Some(NodeId::of(name));
            monitor.follow(&view, at);
            let accused =
                [2, 7, 8].map(|s| monitor.accuse(&silence, &view, at + Duration::from_secs(s)));
            assert_eq!(accused, [vec![], vec![], vec![NodeId::of(name)]]);
        }
    }

    #[test]
    fn a_peer_whose_acks_arrive_gets_further_failovers() {
        let (mut record, mut now) = (Record::default(), Instant::now());
        let alive = [false, false, true, true, true];
        let tried = alive.map(|it| is_tried(&mut record, it, false, &mut now));
        assert_eq!(tried, [true, false, true, true, false]);
    }

    #[test]
    fn a_rack_that_has_had_to_come_back_lets_the_others_be_tried() {
        let (mut record, mut now) = (Record::default(), Instant::now());
        assert!(is_tried(&mut record, true, true, &mut now));
        assert!(!is_tried(&mut record, true, false, &mut now));
        assert!(is_tried(&mut record, true, false, &mut now));
    }

    #[test]
    fn no_peers_use_up_the_last_racks_failover_for_others() {
        let (mut record, mut now) = (Record::default(), Instant::now());
        let mut is_tried = |peers: [u8; 2], do_answer: bool| {
            let peers = peers.map(|it| IpAddr::from([10, 0, 0, it]));
            (peers.iter()).for_each(|&it| record.handle_silent(it, Urgency::Silent, true, now));
            let is_tried = record.tick(false, false, now);
            (peers.iter().filter(|_| do_answer)).for_each(|&it| record.handle_answered(it, false));
            record.tick(true, false, now);
            now += TURN;
            is_tried
        };
        assert!(is_tried([1, 2], false));
        assert!(!is_tried([1, 2], false));
        assert!(is_tried([3, 4], true));
        assert!(is_tried([3, 4], true));
    }

    #[test]
    fn peers_cannot_keep_a_route_flapping() {
        assert_eq!(flaps(1, false, false), 3);
        assert_eq!(flaps(1, true, false), 3);
        assert!(flaps(5, false, false) <= 12);
        assert_eq!(flaps(1, true, true), 0);
        assert!(flaps(5, false, true) <= 3);
        assert!(flaps_with(Urgency::Expiring, 1, false, false) <= 12);
        assert_eq!(flaps_with(Urgency::Expiring, 1, true, false), 3);
    }

    #[test]
    fn deaths_that_are_minutes_apart_do_not_make_failovers_longer() {
        let (mut record, mut now) = (Record::default(), Instant::now());
        for peer in 0..20 {
            record.handle_silent([10, 0, 0, peer].into(), Urgency::Expiring, false, now);
            assert!(record.tick(false, false, now));
            assert!(!record.tick(false, false, now + FAILOVER));
            now += FAILOVER + BACKOFF_DECAY;
        }
    }
}
