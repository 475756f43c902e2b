//! Forwarding frames to their owners, under `link` steering.
//!
//! Most frames that come in at a VIP are for another node. Forwarding them takes nothing but a
//! small table, so a runtime can run a second [`Forwarder`] on another thread, and spare the worker
//! those frames.
//!
//! Nearly all are bare ACKs. Each bundle of them costs a frame and wakes a worker, so while many peers
//! are being heard, bare ACKs wait a moment for others. Data never waits, nor do the ACKs of a few peers,
//! whose round trip may be all that limits them.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cluster::{Epoch, NodeId, SlotId, SlotTable};
use config::{Config, Mode};
use wire::{Bundler, Frame, Interface, Mac, Packet};

use crate::replay_buffer::ReplayBuffer;
use crate::view::{self, View};

/// How long bare ACKs are gathered. TCP's budget takes four times as much for a queue.
const GATHERING: Duration = Duration::from_millis(2);
/// They are gathered once the peers of about so many slots have been heard within that time.
const MANY_PEERS: u32 = 6;

/// What is not forwarded across the segment, but carried over the nodes' own links.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Bypass {
    /// All that is for these nodes.
    pub(super) nodes: Vec<NodeId>,
    /// All that is from these peers, in rising order.
    pub(super) peers: Vec<IpAddr>,
}

impl Bypass {
    pub(super) fn covers(&self, owner: NodeId, peer: IpAddr) -> bool {
        self.nodes.contains(&owner) || self.has_peer(peer)
    }

    fn has_peer(&self, peer: IpAddr) -> bool {
        self.peers.binary_search(&peer).is_ok()
    }
}

/// The configuration, by which resets are checked.
#[derive(Clone)]
struct SharedConfig(Arc<Config>);

impl PartialEq for SharedConfig {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for SharedConfig {}

impl std::fmt::Debug for SharedConfig {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.debug_struct("Config").finish_non_exhaustive()
    }
}

/// All that a [`Forwarder`] needs to know of its interface and of one map.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ForwardingTable {
    pub(super) interface: Interface,
    addresses: Vec<IpAddr>,
    nodes: Vec<Mac>,
    slot_table: Arc<SlotTable>,
    /// The owner of each slot that another node serves.
    owners: Vec<Option<Mac>>,
    epochs: Vec<Epoch>,
    pub(super) bypass: Bypass,
    config: Option<SharedConfig>,
}

impl ForwardingTable {
    pub(super) fn new(
        interface: Interface,
        port: &wire::Port,
        view: &View,
        bypass: Bypass,
    ) -> ForwardingTable {
        let owner_of = |slot| {
            let owner = view.slot(slot).owner;
            let is_other = owner != view.me && view.config.steering.mode == Mode::Link;
            let node = view
                .map
                .nodes
                .get(&owner)
                .filter(|_| is_other && !bypass.nodes.contains(&owner))?;
            node.tenure.map(|_| Mac(node.mac))
        };
        ForwardingTable {
            interface,
            addresses: port.destinations(),
            nodes: view.map.nodes.values().map(|node| Mac(node.mac)).collect(),
            slot_table: view.map.slot_table.clone(),
            owners: view::all_slots().map(owner_of).collect(),
            epochs: view.map.slots.iter().map(|slot| slot.epoch).collect(),
            bypass,
            config: Some(SharedConfig(view.config.clone())),
        }
    }

    /// The slot that serves `peer`.
    pub fn slot_of(&self, peer: IpAddr) -> SlotId {
        self.slot_table.slot_of(peer)
    }

    /// Where the frames of `slot` are forwarded to, if they are.
    pub fn owner(&self, slot: SlotId) -> Option<Mac> {
        *self.owners.get(usize::from(slot.0))?
    }

    /// Those whose segments are taken.
    pub fn addresses(&self) -> &[IpAddr] {
        &self.addresses
    }

    /// The MACs of all nodes.
    pub fn nodes(&self) -> &[Mac] {
        &self.nodes
    }

    fn is_forged_reset(&self, frame: &[u8]) -> bool {
        (self.config.as_ref().zip(Packet::in_frame(frame)))
            .is_some_and(|(config, packet)| !ReplayBuffer::admits(&packet, &config.0))
    }

    pub(crate) fn is_from_a_node(&self, frame: &[u8]) -> bool {
        wire::source_mac(frame).is_some_and(|mac| self.nodes.contains(&mac))
    }
}

/// Readdresses frames. The more it is given before it is polled, the fewer it sends.
pub struct Forwarder {
    pub(super) forwarding_table: ForwardingTable,
    pub(super) replay_buffer: ReplayBuffer,
    bundler: Bundler,
    /// The nodes whose open bundles have more than bare ACKs.
    urgent: Vec<Mac>,
    /// When this period of gathering ends.
    period_end: Option<Instant>,
    /// A bit for each slot, modulo 64, that was heard in this period and in the last.
    heard: [u64; 2],
}

impl Default for Forwarder {
    /// It forwards nothing until it has a forwarding table.
    fn default() -> Forwarder {
        Forwarder {
            forwarding_table: ForwardingTable::default(),
            replay_buffer: ReplayBuffer::new(),
            bundler: Bundler::new(Mac::default(), 0),
            urgent: Vec::new(),
            period_end: None,
            heard: [0; 2],
        }
    }
}

impl Forwarder {
    /// How much of the forwarded frames a runtime may leave waiting in the NIC. Peers decide how many
    /// there are, and heartbeats may wait behind them: at 30 Mbit/s for 35 ms.
    pub const MOST_BYTES_IN_NIC: usize = 128 << 10;

    /// Follows a new map. Returns the last frames of the slots that it moves, for
    /// [`Worker::handle_returned_frame`](crate::Worker::handle_returned_frame).
    pub fn follow(&mut self, forwarding_table: ForwardingTable, now: Instant) -> Vec<Bytes> {
        let old = std::mem::replace(&mut self.forwarding_table, forwarding_table);
        if old.interface != self.forwarding_table.interface {
            let Interface { mac, mtu } = self.forwarding_table.interface;
            self.bundler = Bundler::new(mac, mtu);
        }
        let epochs = old.epochs.iter().zip(&self.forwarding_table.epochs);
        let slots = view::all_slots().zip(epochs);
        let moved = slots.filter(|(_, (old, new))| old != new);
        let config = (self.forwarding_table.config.as_ref()).map(|shared| &*shared.0);
        moved
            .flat_map(|(slot, _)| self.replay_buffer.take(slot, config, now))
            .collect()
    }

    /// Takes a TCP segment for a service address, and drops anything else. One that waited in a
    /// queue while its slot became this node's is returned, and so is one that must be carried.
    pub fn handle_segment(&mut self, frame: &[u8], now: Instant) -> Option<Bytes> {
        let segment = wire::glance(frame, self.forwarding_table.interface.mac)
            .filter(|segment| self.forwarding_table.addresses.contains(&segment.dst))?;
        let table = &self.forwarding_table;
        let slot = table.slot_of(segment.src);
        let Some(owner) = table
            .owner(slot)
            .filter(|_| !table.bypass.has_peer(segment.src))
        else {
            return Some(Bytes::copy_from_slice(frame));
        };
        self.heard[0] |= 1 << (slot.0 % 64);
        self.period_end.get_or_insert(now + GATHERING);
        if let Some(sequence) = segment.news_at {
            if !self.urgent.contains(&owner) {
                self.urgent.push(owner);
            }
            if !(segment.is_reset && table.is_forged_reset(frame)) {
                (self.replay_buffer).note(
                    (slot, segment.src),
                    sequence,
                    segment.is_reset,
                    frame,
                    now,
                );
            }
        }
        self.forward(frame, slot);
        None
    }

    /// Two nodes whose maps differ must not play ping-pong, so a frame is forwarded only once.
    pub(super) fn forward(&mut self, frame: &[u8], slot: SlotId) {
        if let Some(owner) = self.forwarding_table.owner(slot)
            && !self.forwarding_table.is_from_a_node(frame)
        {
            self.bundler.push(frame, owner);
        }
    }

    /// The next frame that may wait no longer. The rest are due at [`Self::deadline`].
    pub fn poll_due(&mut self, now: Instant) -> Option<Frame> {
        (self.urgent.drain(..)).for_each(|owner| self.bundler.close(owner));
        let is_over = self.period_end.is_some_and(|end| end <= now);
        if !is_over && self.is_gathering() {
            return self.bundler.poll_closed();
        }
        let frame = self.poll_frame();
        if is_over && frame.is_none() {
            self.period_end = (self.heard[0] != 0).then(|| now + GATHERING);
            self.heard = [0, self.heard[0]];
        }
        frame
    }

    /// Whether bare ACKs wait until [`Self::deadline`], so that a runtime need not read them sooner.
    pub fn is_gathering(&self) -> bool {
        (self.heard[0] | self.heard[1]).count_ones() >= MANY_PEERS
    }

    /// When [`Self::poll_due`] must next be called.
    pub fn deadline(&self) -> Option<Instant> {
        self.period_end
    }

    /// The next frame for the link, due or not.
    pub fn poll_frame(&mut self) -> Option<Frame> {
        self.bundler.poll_frame()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OURS: Mac = Mac([2; 6]);
    const OTHER: Mac = Mac([4; 6]);

    /// One byte of data from 192.0.2.1 to 192.0.2.2.
    fn segment() -> Vec<u8> {
        let ethernet = [&OURS.0[..], &[6; 6], &[8, 0]].concat();
        let ip = [0x45, 0, 0, 41, 0, 0, 0, 0, 64, 6, 0xf6, 0xcb];
        let addresses = [192, 0, 2, 1, 192, 0, 2, 2];
        let mut tcp = [0; 21];
        tcp[12] = 5 << 4;
        [&[0; 10][..], &ethernet, &ip, &addresses, &tcp].concat()
    }

    fn forwarding_table(owner: Option<Mac>, epoch: u64) -> ForwardingTable {
        ForwardingTable {
            interface: Interface {
                mac: OURS,
                mtu: 1500,
            },
            addresses: vec![[192, 0, 2, 2].into()],
            nodes: vec![OURS, OTHER],
            slot_table: Arc::default(),
            owners: vec![owner; cluster::SLOTS],
            epochs: vec![Epoch(epoch); cluster::SLOTS],
            bypass: Bypass::default(),
            config: None,
        }
    }

    #[test]
    fn only_the_bare_acks_of_many_peers_wait_and_data_takes_them_along() {
        let (mut forwarder, start) = (Forwarder::default(), Instant::now());
        forwarder.follow(forwarding_table(Some(OTHER), 1), start);
        // So many peers send an ACK, and then perhaps one sends data. Returns how many frames go on.
        let mut round = |peers: u8, has_data: bool, now| {
            for peer in 0..peers {
                let mut ack = segment();
                ack.pop();
                (ack[27], ack[35], ack[39]) = (40, 0xcc - peer, 1 + peer);
                forwarder.handle_segment(&ack, now);
            }
            if has_data {
                forwarder.handle_segment(&segment(), now);
            }
            let sent = std::iter::from_fn(|| forwarder.poll_due(now));
            let counts = sent.map(|it| wire::unbundle(&it.to_vec()).map_or(1, Iterator::count));
            (counts.sum::<usize>(), forwarder.deadline())
        };
        let after = |periods| start + GATHERING * periods;
        assert_eq!(round(3, false, start).0, 3);
        assert_eq!(round(12, false, start), (0, Some(after(1))));
        assert_eq!(round(2, true, start).0, 15);
        assert_eq!(round(5, false, start).0, 0);
        assert_eq!(round(0, false, after(1)), (5, Some(after(2))));
        assert_eq!(round(0, false, after(2)), (0, None));
        assert_eq!(round(1, false, after(2)).0, 1);
    }

    /// Bug 250.
    #[test]
    fn a_reset_is_given_back_too_and_a_bare_ack_is_not() {
        for (flags, is_kept) in [(0x04, true), (0x14, true), (0x10, false)] {
            let mut frame = segment();
            frame.pop();
            (frame[27], frame[35], frame[57]) = (40, 0xcc, flags);
            let (mut forwarder, now) = (Forwarder::default(), Instant::now());
            forwarder.follow(forwarding_table(Some(OTHER), 1), now);
            assert_eq!(forwarder.handle_segment(&frame, now), None);
            assert!(forwarder.poll_frame().is_some());
            let kept = forwarder.follow(forwarding_table(None, 2), now);
            assert_eq!(kept.len(), usize::from(is_kept));
        }
    }

    #[test]
    fn a_segment_is_given_back_whether_it_is_read_before_or_after_its_slot_becomes_ours() {
        let (mut forwarder, now) = (Forwarder::default(), Instant::now());
        forwarder.follow(forwarding_table(Some(OTHER), 1), now);
        assert_eq!(forwarder.handle_segment(&segment(), now), None);
        assert!(forwarder.poll_frame().is_some());

        assert_eq!(
            forwarder.follow(forwarding_table(None, 2), now),
            [segment()]
        );
        assert_eq!(
            forwarder.handle_segment(&segment(), now).unwrap(),
            segment()
        );
        assert!(forwarder.poll_frame().is_none());
    }
}
