//! A group's way out to its peers. Steering finds the next hops, and says when they change.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Instant;

use cluster::{Fault, NodeId, Role};
use wire::{Interface, Outgoing, Port};

use crate::bus::{Address, Bus};
use crate::messages::{DataPaths, ToSteering};
use crate::rack_peers::RackPeers;
use crate::segments::{Outbound, TTL, layout};
use crate::view::View;

pub(super) struct Outlet {
    /// It holds no VIP, and asks for no gateway.
    pub(super) port: Port,
    rack_peers: RackPeers,
    data_paths: DataPaths,
    wakes_peers: bool,
    /// By IP version: a peer's segment has come from the link since steering was last told.
    has_arrivals: [bool; 2],
    /// As steering was last told, by IP version.
    delivered_at: [Option<Instant>; 2],
    /// Emptied after every step, which bounds what is put in.
    pub(super) frames: VecDeque<Outgoing>,
}

impl Outlet {
    pub(super) fn new(interface: Interface, view: &View) -> Outlet {
        Outlet {
            port: Port::new(layout(interface.mac, Vec::new(), &view.config)),
            rack_peers: RackPeers::default(),
            data_paths: DataPaths {
                interface,
                ..DataPaths::default()
            },
            wakes_peers: false,
            has_arrivals: [false; 2],
            delivered_at: [None; 2],
            frames: VecDeque::new(),
        }
    }

    pub(super) fn follow(&mut self, view: &View) {
        let gateways = self
            .data_paths
            .gateways
            .iter()
            .map(|it| it.address)
            .collect();
        self.port.set_layout(layout(
            self.data_paths.interface.mac,
            gateways,
            &view.config,
        ));
        self.port.copy_gateways(&self.data_paths.gateways);
        self.wakes_peers = view.config.steering.wake_peers;
    }

    pub(super) fn handle_data_paths(&mut self, data_paths: DataPaths, view: &View) {
        self.rack_peers.subnet = data_paths.subnet;
        self.data_paths = data_paths;
        self.follow(view);
    }

    /// Takes a segment of one of this thread's sessions that has come from the link. Steering does not see those.
    #[inline]
    pub(super) fn note_arrival(&mut self, packet: &wire::Packet<'_>) {
        let port = &self.port;
        if !self.rack_peers.note(packet, |mac| port.is_gateway(mac)) {
            self.has_arrivals[usize::from(packet.segment.src.is_ipv6())] = true;
        }
    }

    pub(super) fn report_arrivals(&mut self, view: &View, bus: &mut Bus) {
        let has_arrivals = std::mem::take(&mut self.has_arrivals);
        if view.config.steering.has_hook
            && has_arrivals.contains(&true)
            && bus.has_room(Address::Steering)
        {
            bus.tell_steering(ToSteering::Arrivals(has_arrivals));
        }
        let arrivals = self.rack_peers.take();
        if !arrivals.is_empty() && bus.has_room(Address::Steering) {
            bus.tell_steering(ToSteering::RackPeers(arrivals));
        }
    }

    /// An ACK from behind a gateway shows that the gateway forwards (RFC 4861 section 7.3.1).
    pub(super) fn report_deliveries(&mut self, delivered_at: [Option<Instant>; 2], bus: &mut Bus) {
        let is_wanted = self.data_paths.gateways.iter().any(|it| it.has_missed);
        if is_wanted && delivered_at != self.delivered_at && bus.has_room(Address::Steering) {
            self.delivered_at = delivered_at;
            bus.tell_steering(ToSteering::Delivered(delivered_at));
        }
    }

    /// Whether this node knows that its way to `peer` is down.
    pub(super) fn is_cut_off_from(&self, peer: IpAddr) -> bool {
        !self.data_paths.has_carrier || self.port.misses_gateway_to(peer)
    }

    /// Whether that may hold for any peer.
    pub(super) fn has_cut(&self) -> bool {
        let versions = [IpAddr::from([0; 4]), IpAddr::from([0u8; 16])];
        !self.data_paths.has_carrier || versions.iter().any(|&it| self.port.is_gateway_silent(it))
    }

    pub(super) fn send(&mut self, outbound: Outbound, view: &View, bus: &mut Bus, now: Instant) {
        let standby = match &outbound {
            Outbound::Relay(turn, transmit, _) => relay_for(*turn, transmit.dst.ip(), view),
            &Outbound::Bfd(packet, Some(turn)) => {
                let relays = relays(packet.peer, view);
                relays.get(turn % relays.len().max(1)).copied()
            }
            _ => None,
        };
        let standby = standby.filter(|_| bus.has_room(Address::Steering));
        let standby = standby.zip(view.tenure());
        let (port, frames) = (&mut self.port, &mut self.frames);
        if let Outbound::Stalled(peer) = outbound {
            port.doubt_neighbour(peer, frames, now);
        }
        match outbound {
            Outbound::Relay(_, transmit, signing) if let Some((standby, tenure)) = standby => {
                for frame in port.frames_to_relay(transmit, TTL, signing) {
                    bus.tell_steering(ToSteering::Relay(standby, tenure, frame.into()));
                }
            }
            Outbound::Segment(transmit, signing) | Outbound::Relay(_, transmit, signing) => {
                port.send(transmit, TTL, signing, frames, now)
            }
            Outbound::Bfd(packet, _) if let Some((standby, _)) = standby => {
                bus.tell_steering(ToSteering::BfdBy(standby, packet))
            }
            Outbound::Bfd(it, _) => {
                if let Some(ours) = view.config.address_towards(it.peer) {
                    port.send_udp(
                        [ours, it.peer],
                        it.ports(view.map.bfd_key),
                        &it.bytes,
                        frames,
                        now,
                    )
                }
            }
            Outbound::BfdOverdue(scope) if bus.has_room(Address::Steering) => {
                bus.tell_steering(ToSteering::BfdOverdue(scope))
            }
            Outbound::Wake {
                local,
                remote,
                sequence,
            } if self.wakes_peers => port.wake(local, remote, sequence, frames, now),
            Outbound::TooBig(report) if self.wakes_peers => port.too_big(report, frames, now),
            Outbound::Stalled(peer) if bus.has_room(Address::Steering) => {
                bus.tell_steering(ToSteering::Stalled(peer))
            }
            Outbound::Silent(silence) if bus.has_room(Address::Steering) => {
                bus.tell_steering(ToSteering::Silent(silence))
            }
            Outbound::Answered(peer) if bus.has_room(Address::Steering) => {
                bus.tell_steering(ToSteering::Answered(peer))
            }
            Outbound::Wake { .. }
            | Outbound::BfdOverdue(_)
            | Outbound::TooBig(_)
            | Outbound::Stalled(_)
            | Outbound::Silent(..)
            | Outbound::Answered(_) => {}
        }
    }
}

/// The node that is to send this, unless it is our own port's turn. The link's credit bounds what that costs.
///
/// After our own port come all other nodes, as a session's copies may all be behind one faulty link.
fn relay_for(turn: usize, peer: IpAddr, view: &View) -> Option<NodeId> {
    let relays = relays(peer, view);
    if turn <= relays.len() {
        return relays.get(turn).copied();
    }
    let is_left = |id: &NodeId| *id != view.me && !relays.contains(id) && is_fit(*id, view);
    let mut rest = Vec::from_iter(view.map.in_service().filter(is_left));
    let first = usize::from(view.slot_of(peer).0) % rest.len().max(1);
    rest.rotate_left(first);
    let is_beyond_cut = |&id: &NodeId| id != view.me && view.may_be_beyond_cut_with(id, peer);
    rest.extend(view.map.in_service().filter(is_beyond_cut));
    let mut data_paths = relays
        .iter()
        .map(Some)
        .chain([None])
        .chain(rest.iter().map(Some));
    data_paths
        .nth(turn % (relays.len() + 1 + rest.len()))?
        .copied()
}

fn is_fit(node: NodeId, view: &View) -> bool {
    view.map.role(node) < Role::NoSessions
}

/// The nodes that a stalled session is tried from, in turn: its standbys, and if those all name our own
/// gateways, a node that names others. A router that has lost its uplink still answers every probe.
fn relays(peer: IpAddr, view: &View) -> Vec<NodeId> {
    let is_fit = |id: &NodeId| is_fit(*id, view);
    let standbys = view
        .slot(view.slot_of(peer))
        .standbys
        .iter()
        .map(|it| it.node);
    let mut relays = Vec::from_iter(standbys.filter(is_fit));
    let nodes = view.config.nodes.iter().map(|node| {
        let mut gateways = node.gateways.iter();
        (
            NodeId::of(&node.name),
            gateways.find(|it| it.is_ipv4() == peer.is_ipv4()),
        )
    });
    let own = nodes.clone().find(|it| it.0 == view.me).and_then(|it| it.1);
    let others = nodes.filter(|(id, gateway)| gateway.is_some() && *gateway != own && is_fit(id));
    let others = Vec::from_iter(others.map(|(id, _)| id));
    if !others.is_empty() && !others.iter().any(|it| relays.contains(it)) {
        // Second, as the first standby mends most stalls, and a third turn would come late.
        let other = others[usize::from(view.slot_of(peer).0) % others.len()];
        relays.insert(relays.len().min(1), other);
    }
    // Where most nodes have lost an IP version, they lose only their VIPs, and the rest send for them.
    let is_whole = |id: &NodeId| view.map.role(*id) == Role::Full;
    let is_faulty = view
        .map
        .nodes
        .get(&view.me)
        .is_some_and(|it| it.fault == Some(Fault::NoIngress));
    if is_faulty && !relays.first().is_some_and(is_whole) {
        let whole = Vec::from_iter(view.map.in_service().filter(is_whole));
        let other = whole.get(usize::from(view.slot_of(peer).0) % whole.len().max(1));
        if let Some(&first) = relays.iter().find(|it| is_whole(it)).or(other) {
            relays.retain(|&it| it != first);
            relays.insert(0, first);
        }
    }
    relays
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cluster::{Holder, LogIndex};

    use super::*;

    #[test]
    fn a_stalled_session_is_tried_behind_another_router_if_no_standby_is() {
        let peer = IpAddr::from([10, 0, 0, 1]);
        let id = |n| NodeId::of(&format!("n{n}"));
        let view_of = |routers: [u8; 5], deaf: &[usize]| {
            let mut text =
                "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }\nsteering = { interface = 'eth1' }".to_owned();
            for (n, router) in routers.iter().enumerate() {
                text += &format!(
                    "\n[[node]]\nname = 'n{n}'\naddress = '1.1.2.1{n}:7179'\ngateways = ['1.1.1.{router}']"
                );
            }
            let mut view = View::lone(config::Config::parse(&text).unwrap());
            let (node, since) = (view.map.nodes[&view.me].clone(), LogIndex(1));
            let map = Arc::make_mut(&mut view.map);
            map.nodes = (0..5).map(|n| (id(n), node.clone())).collect();
            (map.slots.iter_mut()).for_each(|it| {
                it.standbys = vec![Holder { node: id(1), since }, Holder { node: id(2), since }]
            });
            for &n in deaf {
                map.nodes.get_mut(&id(n)).unwrap().fault = Some(Fault::NoIngress);
            }
            view.me = id(0);
            view
        };
        let tried_without = |routers, deaf: &[usize]| relays(peer, &view_of(routers, deaf));
        assert_eq!(tried_without([7; 5], &[0, 1, 3]), [2, 1].map(id));
        assert_eq!(tried_without([7; 5], &[0, 1, 2, 3]), [4, 1, 2].map(id));
        let tried = |routers| tried_without(routers, &[]);
        assert_eq!(tried([7, 7, 7, 7, 7]), [1, 2].map(id));
        assert_eq!(tried([7, 7, 8, 8, 8]), [1, 2].map(id));
        assert_eq!(tried([7, 7, 7, 7, 8]), [1, 4, 2].map(id));

        // Our own port's turn comes next, and then that of each other node.
        let view = view_of([7; 5], &[]);
        let data_paths = Vec::from_iter((0..10).map(|turn| relay_for(turn, peer, &view)));
        assert_eq!(data_paths[..3], [Some(id(1)), Some(id(2)), None]);
        assert!(
            [3, 4]
                .iter()
                .all(|&n| data_paths[3..5].contains(&Some(id(n))))
        );
        assert_eq!(data_paths[..5], data_paths[5..]);
    }
}
