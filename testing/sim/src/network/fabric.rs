//! The racks' routers, under `routed` steering. Each keeps a node's route until it is withdrawn, or
//! until BFD or the hold timer gives the node up. The spine above them spreads packets over the racks
//! that have a route, unless one is nearer than the others.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bgp::{Capabilities, Decoder, Dialect, Family, Message, Open};
use node::UplinkOrder;

use super::router;
use crate::time::{Time, millis, seconds};

pub(crate) const RACKS: usize = 3;
const ASN: u32 = 65_200;
const HOLD_TIME: Duration = seconds(3);
const BFD_TIMERS: bfd::Timers = bfd::Timers::symmetric(millis(100), 3);

/// News for a node about its uplink.
pub(crate) enum Answer {
    Accepted,
    Bytes(Vec<u8>),
    Closed(&'static str),
}

/// A node, and the family of one of its uplinks.
type Uplink = (usize, Family);

struct Session {
    hold_until: Time,
    has_route: bool,
    bfd: bfd::Session,
    /// When BFD gives the node up, if it is up.
    detects_at: Option<Time>,
}

pub(crate) struct Fabric {
    sessions: BTreeMap<Uplink, Session>,
    /// The rack whose AS path is the shortest, if they differ.
    near_rack: Option<usize>,
    /// What the routers' clocks showed when the run began.
    clock: Instant,
}

impl Fabric {
    pub(crate) fn new(near_rack: Option<usize>) -> Self {
        Self {
            sessions: BTreeMap::new(),
            near_rack,
            clock: Instant::now(),
        }
    }

    pub(crate) fn handle(
        &mut self,
        uplink: Uplink,
        order: UplinkOrder,
        now: Time,
    ) -> Option<Answer> {
        self.sessions.retain(|_, session| session.is_alive(now));
        match order {
            UplinkOrder::Connect(_) => {
                let session = Session {
                    hold_until: now + HOLD_TIME,
                    has_route: false,
                    bfd: bfd::Session::new(BFD_TIMERS, now.as_micros() as u64),
                    detects_at: None,
                };
                self.sessions.insert(uplink, session);
                Some(Answer::Accepted)
            }
            UplinkOrder::Send(message) => {
                let session = self.sessions.get_mut(&uplink)?;
                session.hold_until = now + HOLD_TIME;
                session.read(&message, uplink.1).map(Answer::Bytes)
            }
            UplinkOrder::Close => {
                self.sessions.remove(&uplink);
                None
            }
            UplinkOrder::Bfd(_) => unreachable!("that order stays in the node"),
        }
    }

    /// Having no timer to send by, the router sends what is due whenever a packet comes.
    pub(crate) fn handle_bfd(
        &mut self,
        uplink: Uplink,
        packet: bfd::Packet,
        now: Time,
    ) -> Vec<bfd::Packet> {
        self.sessions.retain(|_, session| session.is_alive(now));
        let Some(Session {
            bfd, detects_at, ..
        }) = self.sessions.get_mut(&uplink)
        else {
            return Vec::new();
        };
        bfd.handle_packet(packet, self.clock + now);
        let answers = std::iter::from_fn(|| bfd.poll_transmit(self.clock + now)).collect();
        let detection_time =
            packet.desired_min_tx.max(BFD_TIMERS.transmit) * packet.multiplier.into();
        *detects_at = (bfd.state() == bfd::State::Up).then_some(now + detection_time);
        if bfd.poll_failure() {
            self.sessions.remove(&uplink);
        }
        answers
    }

    pub(crate) fn disconnect(&mut self, node: usize) {
        self.sessions.retain(|&(other, _), _| other != node);
    }

    /// The nodes to which packets go.
    pub(crate) fn routes(&self, now: Time) -> impl Iterator<Item = usize> {
        let routes = (self.sessions.iter()).filter(move |(_, it)| it.has_route && it.is_alive(now));
        routes.map(|(&(node, _), _)| node)
    }

    /// The racks that have a route.
    #[cfg(test)]
    pub(crate) fn open_racks(&self, family: Family, now: Time) -> Vec<usize> {
        let routes = (self.sessions.iter())
            .filter(|(uplink, it)| uplink.1 == family && it.has_route && it.is_alive(now));
        routes.map(|(&(node, _), _)| node % RACKS).collect()
    }

    /// The node that gets this peer's packets, dead or alive.
    pub(crate) fn next_hop(&self, peer: usize, family: Family, now: Time) -> Option<usize> {
        let chosen_in = |rack| {
            let routes = self.sessions.iter().filter(|&(&(node, carried), session)| {
                node % RACKS == rack
                    && carried == family
                    && session.has_route
                    && session.is_alive(now)
            });
            pick(routes.map(|(&(node, _), _)| node).collect(), peer / 2)
        };
        let near = self.near_rack.and_then(chosen_in);
        near.or_else(|| pick((0..RACKS).filter_map(chosen_in).collect(), peer))
    }
}

fn pick(nodes: Vec<usize>, hash: usize) -> Option<usize> {
    Some(nodes[hash.checked_rem(nodes.len())?])
}

impl Session {
    fn is_alive(&self, now: Time) -> bool {
        now < self.hold_until && self.detects_at.is_none_or(|at| now < at)
    }

    /// The router answers each KEEPALIVE with one of its own.
    fn read(&mut self, message: &[u8], family: Family) -> Option<Vec<u8>> {
        let families = [family].into_iter().collect();
        let dialect = Dialect {
            families,
            four_byte_as: true,
            external: true,
            ..Dialect::default()
        };
        let open = Open {
            asn: ASN,
            hold_time: 90,
            router_id: router::ADDRESS,
            capabilities: Capabilities::usual(families),
        };
        let mut decoder = Decoder::default();
        match decoder.decode(message, &dialect).expect("a valid message") {
            Message::Open(_) => Some(open.encode()),
            Message::Keepalive => Some(bgp::KEEPALIVE.to_vec()),
            Message::Update(update) => {
                self.has_route = update.announced().next().is_some();
                None
            }
            Message::Notification(_) | Message::RouteRefresh(_) => None,
        }
    }
}
