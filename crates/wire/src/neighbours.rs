//! Which MAC a packet for a peer goes to.
//!
//! A node may inherit sessions at any moment, so it resolves the gateways from the start and keeps
//! asking. Peers on the link itself are learned from their own broadcasts, and asked for on first
//! use. An entry never expires: an old answer is likelier to work than none, and is used while we
//! ask again. Nothing is learned from TCP frames, whose source may be a node that handed them on.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use ipnet::IpNet;

use crate::frame::Mac;

const MAX_ON_LINK: usize = 16_384;
const UNANSWERED_GAP: Duration = Duration::from_millis(100);
const REFRESH: Duration = Duration::from_secs(2);
/// Longer, because there may be thousands, and each question is a broadcast.
const PEER_REFRESH: Duration = Duration::from_secs(30);

/// What an ARP or neighbour discovery message says: `address` is at `mac`, and perhaps a question.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Discovery {
    pub(crate) mac: Mac,
    pub(crate) address: IpAddr,
    pub(crate) asks_for: Option<IpAddr>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Entry {
    mac: Option<Mac>,
    /// `None` if we have never asked.
    ask_at: Option<Instant>,
}

impl Entry {
    /// Whether to ask now, in which case the time of the next question is set.
    fn take_question(&mut self, now: Instant) -> bool {
        let due = self.ask_at.is_none_or(|at| now >= at);
        if due {
            self.ask_at = Some(
                now + if self.mac.is_some() {
                    REFRESH
                } else {
                    UNANSWERED_GAP
                },
            );
        }
        due
    }
}

#[derive(Debug, Default)]
pub(crate) struct Neighbours {
    gateways: Vec<(IpAddr, Entry)>,
    on_link: Vec<IpNet>,
    peers: BTreeMap<IpAddr, Entry>,
}

impl Neighbours {
    /// Keeps what is known of the neighbours that remain.
    pub(crate) fn configure(&mut self, gateways: &[IpAddr], on_link: Vec<IpNet>) {
        let known = |address| self.gateways.iter().find(|(old, _)| *old == address);
        self.gateways = gateways
            .iter()
            .map(|address| {
                known(*address)
                    .copied()
                    .unwrap_or((*address, Entry::default()))
            })
            .collect();
        self.peers
            .retain(|peer, _| on_link.iter().any(|net| net.contains(peer)));
        self.on_link = on_link;
    }

    fn is_on_link(&self, address: IpAddr) -> bool {
        self.on_link.iter().any(|net| net.contains(&address))
    }

    pub(crate) fn learn(&mut self, address: IpAddr, mac: Mac, now: Instant) {
        if mac.is_multicast() || address.is_unspecified() {
            return;
        }
        let fresh = |refresh| Entry {
            mac: Some(mac),
            ask_at: Some(now + refresh),
        };
        if let Some((_, entry)) = self
            .gateways
            .iter_mut()
            .find(|(gateway, _)| *gateway == address)
        {
            *entry = fresh(REFRESH);
        }
        // Hearsay never pushes out an entry, so a flood of it cannot cut off a live session.
        let has_room = self.peers.len() < MAX_ON_LINK || self.peers.contains_key(&address);
        if has_room && self.is_on_link(address) {
            self.peers.insert(address, fresh(PEER_REFRESH));
        }
    }

    /// The next hop towards `peer`, if known, and whether to ask the link for `peer` now.
    pub(crate) fn route(&mut self, peer: IpAddr, now: Instant) -> (Option<Mac>, bool) {
        if !self.is_on_link(peer) {
            let gateway = self
                .gateways
                .iter()
                .find(|(gateway, _)| gateway.is_ipv4() == peer.is_ipv4());
            return (gateway.and_then(|(_, entry)| entry.mac), false);
        }
        if self.peers.len() >= MAX_ON_LINK && !self.peers.contains_key(&peer) {
            self.make_room();
        }
        let entry = self.peers.entry(peer).or_default();
        (entry.mac, entry.take_question(now))
    }

    /// Frees half the table at once, so that the scan is rare: first those who never answered,
    /// then those heard from longest ago.
    fn make_room(&mut self) {
        let worth = |(peer, entry): (&IpAddr, &Entry)| (entry.mac.is_some(), entry.ask_at, *peer);
        let mut ranked: Vec<_> = self.peers.iter().map(worth).collect();
        ranked.sort_unstable();
        for (_, _, peer) in ranked.iter().take(MAX_ON_LINK / 2) {
            self.peers.remove(peer);
        }
    }

    /// A gateway that is due to be asked for.
    pub(crate) fn poll_question(&mut self, now: Instant) -> Option<IpAddr> {
        self.gateways
            .iter_mut()
            .find_map(|(address, entry)| entry.take_question(now).then_some(*address))
    }

    pub(crate) fn deadline(&self) -> Option<Instant> {
        self.gateways
            .iter()
            .filter_map(|(_, entry)| entry.ask_at)
            .min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_strangers_stays_bounded_and_spares_known_peers() {
        let (now, mac) = (Instant::now(), Mac([2; 6]));
        let host = |n: u32| IpAddr::from((0x0a00_0000 + n).to_be_bytes());
        let mut neighbours = Neighbours::default();
        neighbours.configure(&[], vec!["10.0.0.0/8".parse().unwrap()]);
        neighbours.learn(host(1), mac, now);
        for n in 2..50_000 {
            assert_eq!(neighbours.route(host(n), now), (None, true));
        }
        for n in 50_000..100_000 {
            neighbours.learn(host(n), Mac([4; 6]), now);
        }
        assert_eq!(neighbours.peers.len(), MAX_ON_LINK);
        assert_eq!(neighbours.route(host(1), now), (Some(mac), false));
    }
}
