//! What the slots are told: new maps, packets, and the messages of other stages.

use std::sync::Arc;
use std::time::Instant;

use cluster::{Epoch, Holder, NodeId, Role, SlotId};
use wire::{Inbound, Packet};

use super::copy::{ReplicaRole, SlotReplica};
use super::owner::Owner;
use super::{Slots, ticks};
use crate::messages::feed::Read;
use crate::messages::{EncodedOrder, Offer, Receipt};
use crate::segments::Refusal;
use crate::sessions::journal::{Followers, Order};
use crate::sessions::samples::Samples;
use crate::view::View;

impl Slots {
    /// Brings every slot in line with the map. Returns those that have moved, and not to this node.
    pub(in crate::sessions) fn follow(&mut self, view: &View, now: Instant) -> Vec<SlotId> {
        let old = std::mem::replace(&mut self.view, view.clone());
        if !Arc::ptr_eq(&view.config, &old.config) || view.map.slot_table != old.map.slot_table {
            self.active_peers = ticks::active_peers(view);
        }
        self.review_all();
        self.directory.follow(view);
        self.links.seen = view.map.version;
        self.feeder.follow(view);
        self.deferral.follow(&old, view);
        (self.withholding.outage).take_if(|(number, _)| *number != view.map.restart.number);
        self.note_former_leases(&old, now);
        self.follow_cluster_mode(&old.map.cluster_mode, now);
        self.passes.end_if(|it| {
            view.tenure() != old.tenure() || view.map.tenure(it.owner) != Some(it.tenure)
        });
        self.share
            .clone()
            .into_iter()
            .for_each(|slot| self.place(slot, old.slot(slot), view));
        if (view.map.in_service()).any(|node| view.map.tenure(node) != old.map.tenure(node)) {
            self.announce_sources();
        }
        let has_lost_a_vip =
            (old.map.vips.iter()).any(|&holder| view.map.role(holder) > Role::Full);
        if view.map.vips != old.map.vips && has_lost_a_vip {
            self.end_outage(now);
        }
        if view.map.vips != old.map.vips {
            (self.sessions_mut()).for_each(|session| session.handle_vip_move(now));
        }
        if view.map.peer_probes != old.map.peer_probes {
            (self.sessions_mut()).for_each(|session| session.probe_peer(now));
        }
        if view.tenure() != old.tenure() {
            self.samples = Samples::default();
        }
        if view.map.settings_version != old.map.settings_version {
            for copy in self.copies.values_mut() {
                for replica in &mut copy.replicas {
                    replica.count_sleep(copy.last_tick);
                    replica.note_config(&old.config, &view.config);
                }
            }
            for owner in self.owned.values_mut() {
                owner.handle_config(&old.config, &view.config);
            }
        }
        let has_left =
            |&slot: &SlotId| view.slot(slot).epoch != old.slot(slot).epoch && !self.serves(slot);
        self.share.iter().copied().filter(has_left).collect()
    }

    pub(super) fn place(&mut self, id: SlotId, before: &cluster::Slot, view: &View) {
        let placement = view.slot(id);
        let mine = placement.owner == view.me && view.tenure().is_some();
        if let Some(owner) = self.owned.get_mut(id)
            && mine
            && owner.followers.epoch == placement.epoch
        {
            return owner.followers.follow(placement);
        }
        let stepped_down = (self.owned.remove(id)).map(|owner| owner.step_down(self.last_tick));
        match stepped_down.as_ref().map(|it| it.journal.applied()) {
            Some(batch) if placement.owner == view.me => {
                self.untold.handle_applied(id, placement.epoch, batch)
            }
            Some(batch) => self.links.tell_owner(id, placement, Order::Applied(batch)),
            None => {}
        }
        let mut copy = stepped_down.or_else(|| self.copies.remove(id));
        if let Some(old) =
            copy.take_if(|it| it.born != placement.born || !placement.involves(view.me))
        {
            (old.replicas.into_iter()).for_each(|replica| self.deferred_free.add(replica.routes));
        }
        if placement.involves(view.me) {
            let mut copy = copy.unwrap_or_else(|| SlotReplica::empty(placement.born));
            // A snapshot of the log may have skipped the map that dropped this node.
            let is_named_anew = |it: Holder| it.node == view.me && !before.joiners.contains(&it);
            if placement.new_copies().any(is_named_anew) {
                copy.role = ReplicaRole::Waiting;
            }
            copy.follow(
                id,
                placement,
                (view.me, mine),
                &self.passes,
                &mut self.links,
            );
            self.copies.insert(id, copy);
        }
    }

    /// A node has entered service, and knows none of our sessions.
    pub(super) fn announce_sources(&mut self) {
        for owner in self.owned.values_mut() {
            (owner.sources_changed, owner.listing_changed) = (true, true);
            owner.told_sources = None;
        }
    }

    /// Packets may have been lost for want of a VIP or a lease.
    pub(in crate::sessions) fn end_outage(&mut self, now: Instant) {
        (self.sessions_mut()).for_each(|session| session.handle_outage_end(now));
    }

    /// Open connections follow the interface's MTU only downwards.
    pub(in crate::sessions) fn set_mtu(&mut self, mtu: u16) {
        if std::mem::replace(&mut self.mtu, mtu) > mtu {
            (self.sessions_mut()).for_each(|session| session.transport.tcp.limit_mtu(mtu));
        }
    }

    /// Ends the sessions of the peers that are quarantined.
    pub(in crate::sessions) fn obey_quarantine(&mut self) {
        let sessions = self.owned.values_mut().flat_map(|it| &mut it.sessions);
        sessions.for_each(|session| session.handle_quarantine(&self.parser.suspects));
    }

    pub(in crate::sessions) fn handle_packet(&mut self, inbound: Inbound<'_>, now: Instant) {
        if !self.view.map.cluster_mode.speaks() {
            return;
        }
        let peer = inbound.peer();
        if matches!(&inbound, Inbound::Tcp(it) if it.segment.flags.contains(tcp::Flags::SYN)) {
            self.keep_bfd_up(peer, now);
        }
        let Some(owner) = self.owned.get_mut(self.view.slot_of(peer)) else {
            if self.view.config.peer(peer).is_none() {
                self.refusals.count(Refusal::Stranger, peer, now);
            }
            return;
        };
        match inbound {
            Inbound::Tcp(Packet { segment, .. })
                if self.is_stopping && owner.session(segment.dst, segment.src).is_none() => {}
            Inbound::Tcp(packet) => {
                if !self.held.0.is_empty()
                    && let Some(session) = owner.session(packet.segment.dst, packet.segment.src)
                {
                    session.set_held(self.held.includes(session.address(), now));
                }
                let (link, out) = (
                    (&self.directory, self.mtu),
                    (&mut self.output, &mut self.samples),
                );
                if let Err(why) =
                    owner.handle_packet(&packet, &self.view, link, &mut self.rng, out, now)
                {
                    let is_syn = packet.segment.flags.contains(tcp::Flags::SYN);
                    self.refusals.count_segment(why, peer, is_syn, now);
                }
            }
            Inbound::TooBig(report) => {
                if let Some(session) = owner.session(report.local, report.remote) {
                    (session.transport).handle_too_big(
                        report.quoted_seq,
                        report.mtu,
                        &mut session.fsm,
                    );
                }
            }
        }
    }

    /// Takes in an order from a slot's owner, or a standby's report that it is behind.
    pub(in crate::sessions) fn handle_order(&mut self, from: NodeId, encoded: &EncodedOrder) {
        let (id, placement) = (encoded.slot, self.view.slot(encoded.slot));
        match (
            Order::decode(encoded),
            self.owned.get_mut(id),
            self.copies.get_mut(id),
        ) {
            _ if placement.epoch != encoded.epoch => {}
            (Order::Behind(sessions), Some(owner), _) => {
                owner.followers.handle_behind(from, sessions);
                owner.sessions.wake_all();
            }
            (Order::HasPast(joiner), Some(owner), _) => owner.handle_has_past(joiner),
            (Order::Stored(joiner), Some(owner), _) => owner.handle_stored(joiner),
            (Order::Stored(joiner), ..) if joiner.node == self.view.me => {
                self.links.tell_owner(id, placement, Order::Stored(joiner))
            }
            (Order::Applied(batch), ..) => self.untold.handle_applied(id, encoded.epoch, batch),
            (Order::Unparsed(_), ..) if !placement.involves(from) => {}
            (Order::Unparsed(id), Some(owner), _) => {
                if let Some(at) = owner.sessions.position(id) {
                    owner.sessions[at].handle_unparsed_copy();
                }
                owner.sessions.wake_all();
            }
            (order, _, Some(copy)) => {
                self.reporting.has_new_copy |= matches!(order, Order::Base { .. });
                copy.obey(
                    from,
                    order,
                    self.view.me,
                    placement,
                    &self.passes,
                    &mut self.deferred_free,
                );
                copy.resume_if_compared(id, placement, &self.passes, &mut self.links);
            }
            _ => {}
        }
    }

    pub(in crate::sessions) fn handle_receipt(&mut self, receipt: &Receipt) {
        self.links.handle_receipt(receipt);
        for &news in &receipt.slots {
            if let Some(followers) = self.followers(news.slot) {
                followers.handle_receipt(receipt.node, news);
            }
        }
    }

    /// A node that holds a shard wants to hear from a slot. It asks again in each epoch of the slot, and
    /// would take a second answer for that of a later read (I7).
    pub(in crate::sessions) fn handle_read(&mut self, (slot, epoch): (SlotId, Epoch), read: Read) {
        let role = self.copies.get_mut(slot).map(|it| &mut it.role);
        let (ours, reads) = match (self.owned.get_mut(slot), role) {
            (
                Some(Owner {
                    followers, reads, ..
                }),
                _,
            )
            | (_, Some(ReplicaRole::TakingOver { followers, reads })) => (followers.epoch, reads),
            (_, Some(ReplicaRole::Comparing { epoch, reads, .. })) => (*epoch, reads),
            _ => return,
        };
        reads.extend((ours == epoch).then_some(read));
    }

    /// Those of a slot of ours, both before and after it has been taken over.
    fn followers(&mut self, slot: SlotId) -> Option<&mut Followers> {
        let role = self.copies.get_mut(slot).map(|it| &mut it.role);
        match (self.owned.get_mut(slot), role) {
            (Some(Owner { followers, .. }), _)
            | (_, Some(ReplicaRole::TakingOver { followers, .. })) => Some(followers),
            _ => None,
        }
    }

    pub(in crate::sessions) fn handle_offer(&mut self, mut offer: Box<Offer>) {
        if let Some(place) = offer.invitation {
            self.passes.expect(place.stream);
        }
        let owner = (self.owned.get_mut(offer.slot)).filter(|it| it.followers.epoch == offer.epoch);
        let Some(owner) = owner else { return };
        (offer.invitation).take_if(|place| !owner.may_join_at(*place, &self.passes));
        if let Some(session) = owner.sessions.by_id(offer.session) {
            session.handle_offer(offer);
        }
    }
}
