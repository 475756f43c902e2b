//! The connections of the whole cluster, as every node knows them.
//!
//! Each slot's owner lists its connections to all nodes. That lets an ingress node tell the packets of live
//! sessions from a flood, answer a flood of SYNs itself, and count the sessions of a range. Steering
//! and each group of sessions have a directory of their own.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use cluster::{Content, Map, SLOTS, SlotId, SlotTable};
use config::Config;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use tcp::{CookieKey, Segment, TagKey};

use crate::clock::TICK;
use crate::segments::{Refusal, Trust};
use crate::view::View;

/// One TCP connection. Our address follows from the peer's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Flow {
    /// The peer's end.
    pub remote: SocketAddr,
    /// The port of ours.
    pub local_port: u16,
}

impl Flow {
    pub(crate) fn new(local: SocketAddr, remote: SocketAddr) -> Flow {
        let local_port = local.port();
        Flow { remote, local_port }
    }
}

/// What an owner says of one slot.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Listing {
    pub(crate) cookie_key: Option<CookieKey>,
    pub(crate) flows: BTreeMap<Flow, Trust>,
}

impl Listing {
    fn peers(&self) -> impl Iterator<Item = IpAddr> {
        let mut last = None;
        let addresses = self.flows.keys().map(|flow| flow.remote.ip());
        addresses.filter(move |&address| last.replace(address) != Some(address))
    }

    fn peers_not_in(&self, other: &Listing) -> impl Iterator<Item = IpAddr> {
        let mut others = other.peers().peekable();
        self.peers().filter(move |peer| {
            while others.next_if(|it| it < peer).is_some() {}
            others.next_if_eq(peer).is_none()
        })
    }

    fn connections_of(&self, peer: IpAddr) -> usize {
        let end = |port| Flow {
            remote: SocketAddr::new(peer, port),
            local_port: port,
        };
        self.flows.range(end(0)..=end(u16::MAX)).count()
    }
}

/// The slot whose owner renews the secret behind tags. All others take it from that one's listing.
pub(crate) const TAGGING_SLOT: SlotId = SlotId(0);

/// The handshakes that a key began outlast it. Ten seconds are enough for five retransmissions.
const EARLIER_KEY_TICKS: u32 = (10_000 / TICK.as_millis()) as u32;

/// Room for an established session, both halves of a collision, and one that is closing.
const CONNECTIONS_PER_PEER: usize = 4;

/// Which new peers the nodes have memory for.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Allowance {
    /// How many addresses may be connected to the cluster. A range with under a sixteenth of that
    /// may pass it, so that no range keeps another's peers out.
    pub(crate) sessions: usize,
    pub(crate) closed_ranges: BTreeSet<IpNet>,
    /// These may have as many addresses as they have had, so a peer that leaves can return.
    /// Each comes with the most that other nodes have seen.
    pub(crate) capped_ranges: BTreeMap<IpNet, u32>,
    /// This node cannot wait to find out whether peers that it does not hear are slow to read.
    pub(crate) is_overfull: bool,
    /// Much of that is output, so first tables wait until it has been read, or its readers closed.
    pub(crate) holds_first_tables: bool,
    /// Old values fill their room on some node, so the peers that are announcing a table wait.
    pub(crate) pauses_growth: bool,
}

pub(crate) struct Directory {
    /// By slot. One stays until the slot's next owner replaces it.
    pub(crate) listings: Vec<Arc<Listing>>,
    /// The key before a slot's listed one, and for how many more ticks an ingress node knows it.
    earlier_keys: BTreeMap<SlotId, (CookieKey, u32)>,
    /// How many addresses of each `[[peer]]` entry have a connection.
    connected: BTreeMap<IpNet, u32>,
    /// The most that each has had.
    most_connected: BTreeMap<IpNet, u32>,
    pub(crate) all_connected: usize,
    pub(crate) allowance: Allowance,
    config: Arc<Config>,
    slot_table: Arc<SlotTable>,
    pub(crate) has_changed: bool,
}

impl Directory {
    pub(crate) fn new(view: &View) -> Directory {
        Directory {
            listings: vec![Arc::default(); SLOTS],
            earlier_keys: BTreeMap::new(),
            connected: BTreeMap::new(),
            most_connected: BTreeMap::new(),
            all_connected: 0,
            allowance: Allowance {
                sessions: usize::MAX,
                closed_ranges: BTreeSet::new(),
                capped_ranges: BTreeMap::new(),
                is_overfull: false,
                holds_first_tables: false,
                pauses_growth: false,
            },
            config: view.config.clone(),
            slot_table: view.map.slot_table.clone(),
            has_changed: false,
        }
    }

    pub(crate) fn follow(&mut self, view: &View) {
        self.slot_table = view.map.slot_table.clone();
        if !Arc::ptr_eq(&self.config, &view.config) {
            self.config = view.config.clone();
            self.connected.clear();
            self.all_connected = 0;
            for listing in self.listings.clone() {
                listing.peers().for_each(|peer| self.count(peer, 1));
            }
        }
    }

    fn count(&mut self, address: IpAddr, change: i32) {
        if let Some(peer) = self.config.peer(address) {
            let count = self.connected.entry(peer.range).or_default();
            *count = count.saturating_add_signed(change);
            let most = self.most_connected.entry(peer.range).or_default();
            *most = (*most).max(*count);
            self.all_connected = self.all_connected.saturating_add_signed(change as isize);
        }
    }

    /// How many addresses of one IP version have a connection.
    pub(crate) fn peers_over(&self, is_ipv4: bool) -> usize {
        let ranges = (self.connected.iter()).filter(|(it, _)| it.addr().is_ipv4() == is_ipv4);
        ranges.map(|(_, &count)| count as usize).sum()
    }

    pub(crate) fn replace(&mut self, slot: SlotId, listing: Arc<Listing>) {
        let old = std::mem::replace(&mut self.listings[usize::from(slot.0)], listing.clone());
        if let Some(key) = old.cookie_key.filter(|&it| Some(it) != listing.cookie_key) {
            self.earlier_keys.insert(slot, (key, EARLIER_KEY_TICKS));
        }
        (old.peers_not_in(&listing)).for_each(|peer| self.count(peer, -1));
        (listing.peers_not_in(&old)).for_each(|peer| self.count(peer, 1));
        self.has_changed = true;
    }

    pub(crate) fn tick(&mut self) {
        self.earlier_keys.retain(|&slot, (_, ticks)| {
            *ticks -= 1;
            self.has_changed |= *ticks == 0 && slot == TAGGING_SLOT;
            *ticks > 0
        });
    }

    /// Counts a connection of ours at once, so that others that come in the same step see it.
    pub(crate) fn add(&mut self, flow: Flow) {
        let peer = flow.remote.ip();
        if self.listing(peer).connections_of(peer) == 0 {
            self.count(peer, 1);
        }
        let listing = &mut self.listings[usize::from(self.slot_table.slot_of(peer).0)];
        Arc::make_mut(listing).flows.insert(flow, Trust::Full);
    }

    fn listing(&self, peer: IpAddr) -> &Listing {
        &self.listings[usize::from(self.slot_table.slot_of(peer).0)]
    }

    /// The addresses that have a connection.
    pub(crate) fn peers(&self) -> impl Iterator<Item = IpAddr> {
        self.listings.iter().flat_map(|it| it.peers())
    }

    /// Whether the cluster has any connection in this IP version.
    pub(crate) fn has_flows(&self, is_ipv4: bool) -> bool {
        let mut flows = self.listings.iter().flat_map(|it| it.flows.keys());
        flows.any(|it| it.remote.is_ipv4() == is_ipv4)
    }

    /// Whether every slot that may have sessions has been listed. A node that has just started knows of none.
    pub(crate) fn is_complete(&self, map: &Map) -> bool {
        (map.slots.iter().zip(&self.listings))
            .all(|(slot, listing)| slot.content == Content::Nothing || listing.cookie_key.is_some())
    }

    pub(crate) fn is_connected(&self, peer: IpAddr) -> bool {
        self.listing(peer).connections_of(peer) > 0
    }

    pub(crate) fn trusts(&self, flow: Flow) -> bool {
        self.listing(flow.remote.ip()).flows.get(&flow) == Some(&Trust::Full)
    }

    /// Whether a segment of no trusted connection has numbers that only the real peer can know.
    pub(crate) fn expects(&self, segment: &Segment<'_>) -> bool {
        let listing = self.listing(segment.src.ip());
        match listing.flows.get(&Flow::new(segment.dst, segment.src)) {
            Some(Trust::Near(position)) => position.fits(segment),
            _ => (self
                .keys(self.slot_table.slot_of(segment.src.ip()))
                .iter()
                .flatten())
            .any(|key| key.expects(segment)),
        }
    }

    /// Whether the kernel takes a segment for a real one of a flooded connection.
    pub(crate) fn is_near_flooded(&self, segment: &Segment<'_>) -> bool {
        let flows = &self.listing(segment.src.ip()).flows;
        let Some(Trust::Near(position)) = flows.get(&Flow::new(segment.dst, segment.src)) else {
            return false;
        };
        (position.first_seq_bytes()).contains(&segment.seq.to_be_bytes()[0])
    }

    fn keys(&self, slot: SlotId) -> [Option<CookieKey>; 2] {
        let earlier = self.earlier_keys.get(&slot).map(|&(key, _)| key);
        [self.listings[usize::from(slot.0)].cookie_key, earlier]
    }

    /// The present one and the one before it.
    pub(crate) fn tag_keys(&self) -> [Option<TagKey>; 2] {
        self.keys(TAGGING_SLOT).map(|it| it.map(|key| key.tags()))
    }

    /// There is none for a connection that exists: a SYN-ACK on that could make its peer reset it.
    pub(crate) fn cookie_key(&self, flow: Flow) -> Option<CookieKey> {
        let listing = self.listing(flow.remote.ip());
        (listing.cookie_key).filter(|_| !listing.flows.contains_key(&flow))
    }

    /// Whether `address` may have one more connection.
    pub(crate) fn has_room_for(&self, address: IpAddr) -> Result<(), Refusal> {
        let peer = self.config.peer(address).ok_or(Refusal::Stranger)?;
        match self.listing(address).connections_of(address) {
            0 if self.connected.get(&peer.range) >= Some(&peer.max_sessions) => {
                Err(Refusal::RangeIsFull)
            }
            0 if !self.has_memory_for(peer.range) => Err(Refusal::RangeTakesTooMuchMemory),
            CONNECTIONS_PER_PEER.. => Err(Refusal::PeerIsFull),
            _ => Ok(()),
        }
    }

    fn has_memory_for(&self, range: IpNet) -> bool {
        let (allowed, own) = (&self.allowance, self.connected.get(&range));
        let is_small = own.is_none_or(|&own| own as usize <= allowed.sessions / 16);
        (is_small || self.all_connected < allowed.sessions)
            && !allowed.closed_ranges.contains(&range)
            && (self.cap(range)).is_none_or(|most| own.copied().unwrap_or(0) < most)
    }

    fn cap(&self, range: IpNet) -> Option<u32> {
        let told = self.allowance.capped_ranges.get(&range)?;
        Some(
            self.most_connected
                .get(&range)
                .map_or(*told, |own| *own.max(told)),
        )
    }

    /// How many addresses each capped range has had.
    pub(crate) fn caps(&self) -> BTreeMap<IpNet, u32> {
        let ranges = self.allowance.capped_ranges.keys();
        (ranges.filter_map(|&range| Some((range, self.cap(range)?)))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_capped_range_may_have_as_many_addresses_as_any_node_has_seen() {
        let text = "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }
            group.all.role = 'client'
            peer = [{ address = '10.0.0.0/24', group = 'all' }]";
        let mut directory = Directory::new(&View::lone(Config::parse(text).unwrap()));
        directory.allowance.capped_ranges = [("10.0.0.0/24".parse().unwrap(), 3)].into();
        for host in 1..=4 {
            let remote = SocketAddr::from(([10, 0, 0, host], 50_000));
            assert_eq!(directory.has_room_for(remote.ip()).is_ok(), host <= 3);
            directory.add(Flow::new(remote, remote));
        }
    }
}
