//! How this node reaches the peers in each IP version: its evidence for the failure detector.

use std::net::IpAddr;
use std::time::Instant;

use cluster::{NodeId, PeerPath, PeerPaths};

use super::anycast::Announcer;
use super::probes::Reach;
use super::vip::VipPort;
use crate::view::View;

/// What the carrier, ARP and the uplinks say. Until there is a configuration, only the carrier is known.
pub(crate) fn peer_paths(
    has_carrier: bool,
    configured: Option<(&VipPort, &View)>,
    announcer: &Announcer,
    now: Instant,
) -> PeerPaths {
    [true, false].map(|is_ipv4| {
        let Some((vip_port, View { config, me, .. })) = configured else {
            return if has_carrier {
                PeerPath::Unused
            } else {
                PeerPath::NoCarrier
            };
        };
        let own = config.nodes.iter().find(|it| NodeId::of(&it.name) == *me);
        let mut addresses = config.router.addresses.iter();
        match addresses.find(|address| address.is_ipv4() == is_ipv4) {
            None => PeerPath::Unused,
            Some(_) if !has_carrier => PeerPath::NoCarrier,
            Some(_) if own.is_some_and(|it| config.lacks_gateway(it, is_ipv4)) => PeerPath::Down,
            Some(&service) if vip_port.is_gateway_silent(service) => PeerPath::Down,
            Some(&service) if !announcer.hears_router(service, now) => PeerPath::Down,
            Some(_) if announcer.is_hook_broken(now) => PeerPath::NoIngress,
            Some(_) => PeerPath::Up,
        }
    })
}

/// The peers on the link itself that have a connection, unless this node can serve others too.
pub(crate) fn only_near_peers(vip_port: &VipPort, view: &View) -> Vec<IpAddr> {
    let mut near = Vec::new();
    for peer in vip_port.directory.peers() {
        if (view.config.steering.on_link.iter()).any(|it| it.contains(&peer)) {
            near.push(peer);
        } else if !vip_port.is_gateway_silent(peer) {
            return Vec::new();
        }
    }
    near
}

/// How far probes can go. Where `paths` name a fault already, they would add nothing.
pub(crate) fn reach(paths: PeerPaths, vip_port: &VipPort) -> [Reach; 2] {
    [0, 1].map(|ip| match paths[ip] {
        PeerPath::Up
            if vip_port
                .gateways()
                .any(|it| it.address.is_ipv4() == (ip == 0)) =>
        {
            Reach::Router
        }
        PeerPath::Up => Reach::Segment,
        _ => Reach::Nothing,
    })
}

impl super::Steering {
    /// ACKs reach a node with a deaf port over the nodes' own links, so they count only while probes find no fault.
    pub(super) fn handle_deliveries(&mut self, times: [Option<Instant>; 2], now: Instant) {
        let Some((vip_port, view)) = &mut self.vip_port else {
            return;
        };
        for &service in &view.config.router.addresses {
            let ip = usize::from(service.is_ipv6());
            if let Some(at) = times[ip].filter(|_| self.prober.path(ip, false) == PeerPath::Up) {
                vip_port.confirm_delivery(service, at, now);
            }
        }
    }

    /// A shadow sends no probes, so this is all that it knows before it is given sessions.
    pub(crate) fn first_out_of_reach(&self, peers: &[IpAddr], now: Instant) -> Option<IpAddr> {
        let (vip_port, view) = self.vip_port.as_ref()?;
        let paths = peer_paths(
            self.has_carrier,
            Some((vip_port, view)),
            &self.announcer,
            now,
        );
        let is_near = |peer| {
            self.has_carrier && (view.config.steering.on_link.iter()).any(|it| it.contains(peer))
        };
        let mut peers = peers.iter().filter(|_| view.map.attracts_traffic(view.me));
        peers
            .find(|&it| paths[usize::from(it.is_ipv6())] != PeerPath::Up && !is_near(it))
            .copied()
    }
}
