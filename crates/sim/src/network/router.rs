//! The router between the segment and the peers. It spreads peers over the doors, believes whatever
//! ARP it heard last, and in bad weather loses, delays and reorders packets.

use std::{collections::BTreeMap, net::Ipv4Addr, time::Duration};

use bytes::Bytes;

use super::frame::{Arp, BROADCAST, Mac, Packet};
use crate::time::{Dice, Time, micros, millis, seconds};

pub(crate) const MAC: Mac = [2, 0, 0, 0, 0xff, 0xfe];
pub(crate) const ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 254);

/// An unbounded run of losses would end a session with any speaker, so each peer loses at most
/// this many packets in [`LOSS_PERIOD`].
const MAX_LOSSES: usize = 3;
const LOSS_PERIOD: Duration = seconds(5);

/// The way between the router and the peers.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Weather {
    pub(crate) loss_percent: usize,
    pub(crate) reorder_percent: usize,
    /// Each way.
    pub(crate) delay: Duration,
}

pub(crate) struct Router {
    doors: Vec<Ipv4Addr>,
    neighbours: BTreeMap<Ipv4Addr, Mac>,
    pub(crate) weather: Weather,
    losses: BTreeMap<usize, Vec<Time>>,
}

impl Router {
    pub(crate) fn new(doors: Vec<Ipv4Addr>) -> Self {
        Self {
            doors,
            neighbours: BTreeMap::new(),
            weather: Weather::default(),
            losses: BTreeMap::new(),
        }
    }

    fn door(&self, peer: usize) -> Ipv4Addr {
        self.doors[peer % self.doors.len()]
    }

    /// Who gets this peer's packets first.
    pub(crate) fn door_holder(&self, peer: usize) -> Option<Mac> {
        self.neighbours.get(&self.door(peer)).copied()
    }

    /// Learns from an ARP packet, and answers it if it asks for us.
    pub(crate) fn handle_arp(&mut self, arp: Arp) -> Option<Bytes> {
        let (mac, address) = arp.sender;
        self.neighbours.insert(address, mac);
        let reply = Arp {
            request: false,
            sender: (MAC, ADDRESS),
            target: address,
        };
        (arp.request && arp.target == ADDRESS).then(|| reply.to_frame(mac))
    }

    /// The frame that carries a peer's packet, or else the question where its door is.
    pub(crate) fn forward(&self, peer: usize, packet: &Packet) -> Bytes {
        let question = Arp {
            request: true,
            sender: (MAC, ADDRESS),
            target: self.door(peer),
        };
        match self.door_holder(peer) {
            Some(holder) => packet.to_frame(MAC, holder),
            None => question.to_frame(BROADCAST),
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
        let late = match dice.percent(self.weather.reorder_percent) {
            true => dice.duration(micros(100)..millis(30)),
            false => Duration::ZERO,
        };
        Some(now + micros(100) + self.weather.delay + late)
    }
}
