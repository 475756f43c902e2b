//! The router between the segment and the peers. It spreads peers over the VIPs, goes by what it
//! heard of them last, and in bad weather loses, delays and reorders packets.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr},
    time::Duration,
};

use bytes::Bytes;

use super::{
    discovery::Discovery,
    frame::{Mac, readdressed},
};
use crate::{
    plan::{Plan, in_family},
    time::{Dice, Time, micros, millis, seconds},
};

pub(crate) const MAC: Mac = [2, 0, 0, 0, 0xff, 0xfe];
pub(crate) const ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 254);

/// An unbounded run of losses would end a session with any speaker, so each peer loses at most
/// this many packets in [`LOSS_PERIOD`].
const MAX_LOSSES: usize = 3;
const LOSS_PERIOD: Duration = seconds(5);

/// The path between the router and the peers.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Weather {
    pub(crate) loss_percent: usize,
    pub(crate) reorder_percent: usize,
    /// Each way.
    pub(crate) delay: Duration,
}

pub(crate) struct Router {
    /// By peer.
    vips: Vec<IpAddr>,
    neighbours: BTreeMap<IpAddr, Mac>,
    pub(crate) weather: Weather,
    losses: BTreeMap<usize, Vec<Time>>,
    /// Until when the link to each peer is down.
    cut_until: Vec<Time>,
}

impl Router {
    pub(crate) fn new(plan: &Plan) -> Self {
        let vips = plan.vips.iter().cycle().zip(&plan.peers);
        Self {
            vips: vips
                .map(|(&vip, peer)| in_family(vip, peer.family()))
                .collect(),
            neighbours: BTreeMap::new(),
            weather: Weather::default(),
            losses: BTreeMap::new(),
            cut_until: vec![Time::ZERO; plan.peers.len()],
        }
    }

    pub(crate) fn cut_off(&mut self, peer: usize, until: Time) {
        self.cut_until[peer] = self.cut_until[peer].max(until);
    }

    pub(crate) fn reconnect(&mut self, peer: usize) {
        self.cut_until[peer] = Time::ZERO;
    }

    pub(crate) fn reaches(&self, peer: usize, now: Time) -> bool {
        now >= self.cut_until[peer]
    }

    /// Who gets this peer's packets first.
    pub(crate) fn vip_holder(&self, peer: usize) -> Option<Mac> {
        self.neighbours.get(&self.vips[peer]).copied()
    }

    /// A node's packet for a VIP on its way back, or else the question where that VIP is.
    pub(crate) fn send_back(&self, frame: &[u8], vip: IpAddr) -> Bytes {
        match self.neighbours.get(&vip) {
            Some(&holder) => readdressed(frame, MAC, holder),
            None => Discovery::new(true, self_towards(vip), vip).to_frame(None),
        }
    }

    /// Learns from a node's message, and answers it if it asks for us.
    pub(crate) fn handle_discovery(&mut self, heard: Discovery) -> Option<Bytes> {
        let (mac, address) = heard.sender;
        let is_believed = match self.neighbours.contains_key(&address) {
            true => heard.overrides,
            false => heard.creates,
        };
        if is_believed {
            self.neighbours.insert(address, mac);
        }
        let (_, own) = self_towards(address);
        let reply = Discovery::new(false, self_towards(address), address);
        (heard.request && heard.target == own).then(|| reply.to_frame(Some(mac)))
    }

    /// The frame that carries a peer's packet, or else the question where its VIP is.
    pub(crate) fn forward(&self, peer: usize, frame: impl FnOnce(Mac) -> Bytes) -> Bytes {
        let vip = self.vips[peer];
        match self.vip_holder(peer) {
            Some(holder) => frame(holder),
            None => Discovery::new(true, self_towards(vip), vip).to_frame(None),
        }
    }

    /// When a packet to or from this peer arrives, if it does.
    pub(crate) fn arrival(&mut self, peer: usize, now: Time, dice: &mut Dice) -> Option<Time> {
        if dice.percent(self.weather.loss_percent) {
            let losses = self.losses.entry(peer).or_default();
            losses.retain(|&at| at + LOSS_PERIOD > now);
            if losses.len() < MAX_LOSSES {
                losses.push(now);
                return None;
            }
        }
        Some(self.lossless_arrival(now, dice))
    }

    /// For BFD, which three losses in a row would rightly end.
    pub(crate) fn lossless_arrival(&self, now: Time, dice: &mut Dice) -> Time {
        let late = match dice.percent(self.weather.reorder_percent) {
            true => dice.duration(micros(100)..millis(30)),
            false => Duration::ZERO,
        };
        now + micros(100) + self.weather.delay + late
    }
}

/// The router's own addresses, as it gives them to `neighbour`.
fn self_towards(neighbour: IpAddr) -> (Mac, IpAddr) {
    (MAC, in_family(ADDRESS, bgp::Family::of(neighbour)))
}
