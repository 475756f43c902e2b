//! A VIP that peers do not seem to reach is tried on another node, under `link` steering (I14).
//!
//! Probes miss a fault that picks out the peers' packets, and prove nothing if none has ever arrived.
//! But a dead peer is silent too, and any peer can pretend. So silence only *accuses* a VIP's holder,
//! which then gives its VIPs up for a while, and keeps all else:
//!
//! - A peer may accuse only two nodes, and move their VIPs only twice without being heard, so it
//!   cannot keep a VIP on the move.
//! - No accusation counts until the VIPs have rested, and every peer has had time to be heard.
//! - A failover ends as soon as the node is needed, and never counts as a failure of that node.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use cluster::{Fault, NodeId};
use wire::Mac;

use crate::clock::IN_FLIGHT;
use crate::view::View;

/// Longer than our TCP ever waits between two tries.
pub(super) const REST: Duration = Duration::from_millis(1500);
pub(super) const FAILOVER: Duration = cluster::INGRESS_FAILOVER;
/// If a peer has answered at the next holder, or none can have.
pub(super) const LONG_FAILOVER: Duration = Duration::from_secs(20);
pub(super) const MOST_ACCUSED: usize = 2;
/// How long an accusation counts against its peer. Also the first gap between failovers of an unproven VIP.
const MEMORY: Duration = Duration::from_secs(60);

/// What one peer's silence has done lately.
struct Accusations {
    /// The last one last.
    nodes: Vec<NodeId>,
    /// The last one, until it has given its VIPs up or the peer is heard.
    pending: Option<NodeId>,
    /// How many have given their VIPs up since it was heard.
    moves: usize,
    until: Instant,
}

#[derive(Default)]
pub(super) struct Failovers {
    vips: Vec<NodeId>,
    /// When each VIP, by its number, last left each node.
    left: BTreeMap<(usize, NodeId), Instant>,
    rested_at: Option<Instant>,
    /// For the sessions here.
    accused: BTreeMap<IpAddr, Accusations>,
    /// When this node last held a VIP.
    held_at: Option<Instant>,
    /// By IP version: until when this node is to hold no VIP.
    until: [Option<Instant>; 2],
    /// By IP version: since when its VIP is unproven, and how often it has been tried for that, last when.
    unproven_since: [Option<Instant>; 2],
    tried: [Option<(u32, Instant)>; 2],
}

pub(super) fn version(peer: IpAddr) -> usize {
    usize::from(peer.is_ipv6())
}

/// The numbers and holders of the VIPs that a peer's packets may use. Only the router knows of next hops.
fn used_vips(peer: IpAddr, view: &View) -> Vec<(usize, NodeId)> {
    let (ip, steering) = (version(peer), &view.config.steering);
    let uses_next_hops = steering.vips.iter().any(|&it| version(it) == ip)
        && !steering.on_link.iter().any(|it| it.contains(&peer));
    let is_used = |vip| version(vip) == ip && steering.vips.contains(&vip) == uses_next_hops;
    let all = view.config.vips().into_iter().zip(&view.map.vips);
    (all.enumerate())
        .filter_map(|(number, (vip, &holder))| is_used(vip).then_some((number, holder)))
        .collect()
}

impl Failovers {
    pub(super) fn follow(&mut self, view: &View, now: Instant) {
        if self.vips != view.map.vips {
            let moved = (0..).zip(self.vips.iter().zip(&view.map.vips));
            let moved = moved.filter(|(_, (old, new))| old != new);
            (self.left).extend(moved.map(|(vip, (&old, _))| ((vip, old), now)));
            (self.left).retain(|(_, node), _| view.map.nodes.contains_key(node));
            (self.vips, self.rested_at) = (view.map.vips.clone(), Some(now + REST));
            for it in self.accused.values_mut() {
                let has_moved = it.pending.take_if(|node| !self.vips.contains(node));
                it.moves += usize::from(has_moved.is_some());
            }
        }
    }

    /// Who now holds the VIPs through which a frame with these `macs` may have come `at` that time.
    /// The VIP that has rested longest is first. With each, whether its move may have caused the silence:
    /// it came after the frame, and before the peer's next message was due.
    fn suspects(
        &self,
        vips: &[(usize, NodeId)],
        (macs, at): ([Mac; 2], Instant),
        hold_time: Duration,
        view: &View,
    ) -> Vec<(NodeId, bool)> {
        let with = |mac: &Mac| view.map.nodes.iter().find(|(_, it)| it.mac == mac.0);
        let Some((&entry, _)) = macs.iter().find_map(with) else {
            return Vec::new();
        };
        let has_left = |vip| (self.left.get(&(vip, entry))).is_some_and(|&it| at < it + IN_FLIGHT);
        let mut vips = Vec::from(vips);
        vips.retain(|&(vip, holder)| holder == entry || has_left(vip));
        let moved_at = |vip| {
            let moves = self.left.range((vip, NodeId(0))..(vip + 1, NodeId(0)));
            moves.map(|(_, &at)| at).max()
        };
        vips.sort_by_key(|&(vip, _)| moved_at(vip));
        let due_at = at + hold_time / 3 + IN_FLIGHT;
        let may_be_cause =
            |vip, holder| holder != entry && (hold_time.is_zero() || moved_at(vip) < Some(due_at));
        Vec::from_iter((vips.into_iter()).map(|(vip, it)| (it, may_be_cause(vip, it))))
    }

    /// The node to be told that `peer` is silent, given the MACs and the time of its `last` frame.
    pub(super) fn accuse(
        &mut self,
        peer: IpAddr,
        last: Option<([Mac; 2], Instant)>,
        hold_time: Duration,
        view: &View,
        now: Instant,
    ) -> Option<NodeId> {
        if self.rested_at > Some(now) {
            return None;
        }
        let vips = used_vips(peer, view);
        let mut suspects =
            last.map_or_else(Vec::new, |last| self.suspects(&vips, last, hold_time, view));
        let accused = self.accused.entry(peer).or_insert(Accusations {
            nodes: Vec::new(),
            pending: None,
            moves: 0,
            until: now + MEMORY,
        });
        if accused.moves >= MOST_ACCUSED {
            return None;
        }
        if suspects.is_empty() {
            suspects.extend(vips.iter().map(|&(_, holder)| (holder, false)));
            suspects.sort_by_key(|(holder, _)| accused.nodes.contains(holder));
        } else if accused.moves == 0 {
            // A VIP may have gone back to where it failed, while its last holder keeps another.
            suspects.sort_by_key(|&(_, may_be_cause)| !may_be_cause);
        }
        let is_allowed =
            |it: &NodeId| accused.nodes.len() < MOST_ACCUSED || accused.nodes.contains(it);
        let holder = suspects.into_iter().map(|it| it.0).find(is_allowed)?;
        accused.nodes.retain(|&it| it != holder);
        accused.nodes.push(holder);
        accused.pending = Some(holder);
        Some(holder)
    }

    /// The node to be told that `peer` has been heard again.
    pub(super) fn hear(&mut self, peer: IpAddr) -> Option<NodeId> {
        let accused = self.accused.get_mut(&peer)?;
        (accused.pending, accused.moves) = (None, 0);
        accused.nodes.last().copied()
    }

    pub(super) fn handle_silent(&mut self, peer: IpAddr, view: &View, now: Instant) {
        let ip = version(peer);
        if self.rested_at <= Some(now) && used_vips(peer, view).iter().any(|it| it.1 == view.me) {
            self.until[ip].get_or_insert(now + FAILOVER);
        }
    }

    pub(super) fn handle_answered(&mut self, peer: IpAddr, view: &View, now: Instant) {
        if let Some(until) = &mut self.until[version(peer)]
            && !view.map.vips.contains(&view.me)
        {
            *until = now + LONG_FAILOVER;
        }
    }

    /// Takes in whether this node has a VIP that neither a probe nor a session has proved. Returns
    /// whether it is to do without its VIPs. Both are by IP version.
    pub(super) fn tick(&mut self, is_unproven: [bool; 2], view: &View, now: Instant) -> [bool; 2] {
        self.accused.retain(|_, it| now < it.until);
        let is_spare = |&id: &NodeId| id != view.me && view.map.attracts_traffic(id);
        let holds_vip = view.map.vips.contains(&view.me);
        self.held_at = holds_vip.then_some(now).or(self.held_at);
        // One of them may be accused next, or fail. But an earlier failover gives way first, or the VIPs
        // would come straight back.
        let is_latest = self.held_at.is_some_and(|at| now < at + REST / 2);
        let is_tried = |id| id != view.me && view.map.nodes[&id].fault == Some(Fault::Unheard);
        let can_wait = is_latest && view.map.in_service().any(is_tried);
        let wanted = if can_wait { 1 } else { 2 };
        let is_needed = !holds_vip && view.map.in_service().filter(is_spare).count() < wanted;
        [0, 1].map(|ip| {
            let since = &mut self.unproven_since[ip];
            *since = is_unproven[ip].then(|| since.unwrap_or(now));
            let is_due = |(count, at): (u32, Instant)| now >= at + MEMORY * (1 << count.min(6));
            if since.is_some_and(|it| now >= it + FAILOVER) && self.tried[ip].is_none_or(is_due) {
                self.tried[ip] = Some((self.tried[ip].map_or(0, |it| it.0 + 1), now));
                self.until[ip] = Some(now + LONG_FAILOVER);
            }
            self.until[ip].take_if(|until| is_needed || now >= *until);
            self.until[ip].is_some()
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    /// With several VIPs, or only two nodes in service, a VIP comes back to a node that was accused.
    #[test]
    fn a_peer_that_stays_silent_moves_no_vip_that_comes_back() {
        let router = "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }";
        let mut view = View::lone(config::Config::parse(router).unwrap());
        let (mut failovers, mut now) = (Failovers::default(), Instant::now());
        let peer = IpAddr::from([10, 0, 0, 1]);
        let mut is_accused = |failovers: &mut Failovers, holder| {
            Arc::make_mut(&mut view.map).vips = vec![NodeId(holder)];
            failovers.follow(&view, now);
            now += REST;
            failovers.accuse(peer, None, Duration::ZERO, &view, now) == Some(NodeId(holder))
        };
        let counted = [1, 1, 2, 1, 2].map(|holder| is_accused(&mut failovers, holder));
        assert_eq!(counted, [true, true, true, false, false]);
        assert_eq!(failovers.hear(peer), Some(NodeId(2)));
        assert!(is_accused(&mut failovers, 1));
    }

    #[test]
    fn a_peer_on_the_link_accuses_the_holder_of_the_service_address() {
        let config = "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }
            steering = { doors = ['1.1.1.2'], on_link = ['1.1.1.128/25'] }";
        let mut view = View::lone(config::Config::parse(config).unwrap());
        let (mut failovers, now) = (Failovers::default(), Instant::now());
        let (near, far) = (IpAddr::from([1, 1, 1, 200]), IpAddr::from([10, 0, 0, 1]));
        Arc::make_mut(&mut view.map).vips = vec![view.me, NodeId(1)];
        let accused = [near, far].map(|it| failovers.accuse(it, None, Duration::ZERO, &view, now));
        assert_eq!(accused, [Some(view.me), Some(NodeId(1))]);
        failovers.handle_silent(near, &view, now);
        assert!(failovers.tick([false; 2], &view, now)[0]);
    }

    #[test]
    fn of_two_failovers_that_leave_one_node_the_earlier_gives_way() {
        let router = "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }";
        let mut view = View::lone(config::Config::parse(router).unwrap());
        let (me, spare, other) = (view.me, NodeId(1), NodeId(2));
        let sound = view.map.nodes[&me].clone();
        let nodes = &mut Arc::make_mut(&mut view.map).nodes;
        nodes.extend([spare, other].map(|it| (it, sound.clone())));
        // Each step has its time since the accusation, and the nodes that are without VIPs for a failover.
        let mut lasts = |steps: &[(Duration, &[NodeId])]| {
            let (mut failovers, start) = (Failovers::default(), Instant::now());
            Arc::make_mut(&mut view.map).vips = vec![me];
            failovers.handle_silent([10, 0, 0, 1].into(), &view, start);
            assert!(failovers.tick([false; 2], &view, start)[0]);
            steps.iter().all(|&(after, tried)| {
                let map = Arc::make_mut(&mut view.map);
                map.vips = vec![spare];
                for (id, node) in &mut map.nodes {
                    node.fault = tried.contains(id).then_some(Fault::Unheard);
                }
                failovers.tick([false; 2], &view, start + after)[0]
            })
        };
        let (alone, both, soon) = (&[me][..], &[me, other][..], Duration::from_millis(100));
        assert!(lasts(&[(soon, both), (REST, alone)]));
        assert!(!lasts(&[(soon, alone), (REST, both)]));
        assert!(!lasts(&[(soon, both), (REST / 2, both)]));
    }

    #[test]
    fn a_peer_accuses_the_node_that_its_vip_has_gone_to() {
        let config = "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }
            steering = { doors = ['1.1.1.2', '1.1.1.3', '1.1.1.4'] }";
        let mut view = View::lone(config::Config::parse(config).unwrap());
        let (mut failovers, start) = (Failovers::default(), Instant::now());
        let [sound, other, deaf] = [view.me, NodeId(1), NodeId(2)];
        Arc::make_mut(&mut view.map).vips = vec![sound, other, sound, sound];
        failovers.follow(&view, start);
        Arc::make_mut(&mut view.map).vips[3] = deaf;
        failovers.follow(&view, start + REST);
        let mut accuse = |peer, heard_at, hold_time| {
            let last = Some(([Mac([2; 6]), Mac([4; 6])], heard_at));
            failovers.accuse(
                [10, 0, 0, peer].into(),
                last,
                Duration::from_secs(hold_time),
                &view,
                start + REST * 4,
            )
        };
        assert_eq!(accuse(1, start, 9), Some(deaf));
        assert_eq!(accuse(2, start + REST * 2, 9), Some(sound));
        assert_eq!(accuse(3, start, 0), Some(deaf));
        // This one was overdue before the VIP moved.
        assert_eq!(accuse(4, start, 3), Some(sound));
    }
}
