//! A group's orders on their way to replication, and what it last heard of the links' credit.

use std::collections::BTreeMap;

use cluster::{Credit, Holder, MapVersion, NodeId, SlotId};

use super::order::Order;
use super::record::Batch;
use crate::bus::Bus;
use crate::flow::copying::Pauses;
use crate::messages::{
    Demand, EncodedOrder, Offer, Receipt, SentAhead, Shipment, Ticket, ToReplication,
};

#[derive(Default)]
pub(crate) struct Links {
    /// The version of the group's map.
    pub(crate) seen: MapVersion,
    pub(crate) copy_pauses: Pauses,
    last_ticket: Ticket,
    gauges: BTreeMap<NodeId, Gauge>,
    messages: Vec<ToReplication>,
    /// Of the offers that have been taken in this step.
    recorded: Vec<SentAhead>,
}

#[derive(Clone, Copy)]
struct Gauge {
    credit_bytes: usize,
    /// What was not in use at the last receipt, less what this group has sent since.
    free_bytes: usize,
    /// Likewise with this group's orders since, as a takeover starts many floods in one step.
    demand: Demand,
}

impl Default for Gauge {
    fn default() -> Gauge {
        let credit_bytes = Credit::default().bytes();
        Gauge {
            credit_bytes,
            free_bytes: credit_bytes,
            demand: Demand::default(),
        }
    }
}

impl Links {
    /// Sends an order whose receipt is awaited. Without a channel, none ever comes.
    pub(super) fn send(
        &mut self,
        (to, is_for_joiner): (NodeId, bool),
        order: EncodedOrder,
        left_bytes: usize,
    ) -> Ticket {
        let gauge = self.gauges.entry(to).or_default();
        gauge.free_bytes = gauge.free_bytes.saturating_sub(order.body.len());
        if gauge.free_bytes == 0 {
            gauge.demand.slots += 1;
            gauge.demand.bytes += order.body.len() + left_bytes;
        }
        self.last_ticket.0 += 1;
        self.messages.push(ToReplication::Ship(Shipment {
            to,
            seen: self.seen,
            order,
            ticket: Some(self.last_ticket),
            left_bytes,
            is_for_joiner,
        }));
        self.last_ticket
    }

    /// Sends an order that nobody waits for.
    pub(super) fn ship(&mut self, (to, is_for_joiner): (NodeId, bool), order: EncodedOrder) {
        self.messages.push(ToReplication::Ship(Shipment {
            to,
            seen: self.seen,
            order,
            ticket: None,
            left_bytes: 0,
            is_for_joiner,
        }));
    }

    /// Keeps the chunks of an offer pinned until this step's orders have been queued.
    pub(crate) fn note_recorded(&mut self, sent_ahead: SentAhead) {
        self.recorded.push(sent_ahead);
    }

    /// Has the chunks of an offer sent ahead again, to the replicas that the slot has now.
    pub(crate) fn send_back(&mut self, mut offer: Box<Offer>) {
        // The end of the stream may already be on its way here, and an invitation must not follow that.
        (offer.invitation, offer.sent_ahead) = (None, SentAhead::default());
        self.messages.push(ToReplication::Offer(offer));
    }

    pub(super) fn send_ahead_to(&mut self, slot: SlotId, joiner: Holder) {
        self.messages.push(ToReplication::SendAheadTo(slot, joiner));
    }

    /// It has taken effect when the receipt for any later order comes.
    pub(super) fn send_passes_to(&mut self, slot: SlotId, joiner: Holder) {
        self.messages
            .push(ToReplication::SendPassesTo(slot, joiner));
    }

    /// Sends a standby's report, or a last owner's, to the owner of its slot.
    pub(crate) fn tell_owner(&mut self, id: SlotId, slot: &cluster::Slot, order: Order<&Batch>) {
        self.ship((slot.owner, false), order.encode(id, slot.epoch));
    }

    pub(crate) fn handle_receipt(&mut self, receipt: &Receipt) {
        let Receipt {
            node,
            credit_bytes,
            free_bytes,
            demand,
            ..
        } = *receipt;
        self.gauges.insert(
            node,
            Gauge {
                credit_bytes,
                free_bytes,
                demand,
            },
        );
    }

    fn gauge(&self, node: NodeId) -> Gauge {
        self.gauges.get(&node).copied().unwrap_or_default()
    }

    pub(crate) fn credit_bytes(&self, node: NodeId) -> usize {
        self.gauge(node).credit_bytes
    }

    /// How much of one slot's input, and again of its output, may wait for a link. Each has a share
    /// of its own, so that neither the other nor a flood in another slot shuts it out.
    ///
    /// A KEEPALIVE waits for its slot's turn, and so for the shares of all the others. They therefore
    /// add up to about twice the credit, however many slots there are (I12). Most of that goes by the
    /// `wanted_bytes` of input, or the peers with the widest windows would wait seconds for an ACK.
    pub(super) fn share_bytes(&self, node: NodeId, wanted_bytes: usize) -> usize {
        let gauge = self.gauge(node);
        let (credit, demand) = (gauge.credit_bytes, gauge.demand);
        let even = credit / 2 / demand.slots.max(1);
        let weighted = credit * 3 / 2 * wanted_bytes / demand.bytes.max(1);
        gauge.free_bytes + (even + weighted).min(credit / 4)
    }

    /// The link's credit, if slots wait for it and a queue in the network has cut it.
    pub(super) fn scarce_credit_bytes(&self, node: NodeId) -> Option<usize> {
        let gauge = self.gauge(node);
        let is_cut = gauge.credit_bytes < Credit::default().bytes();
        (is_cut && gauge.demand.slots > 0).then_some(gauge.credit_bytes)
    }

    pub(crate) fn give_out(&mut self, bus: &mut Bus) {
        (self.messages.drain(..)).for_each(|message| bus.tell_replication(message));
        if !self.recorded.is_empty() {
            bus.tell_replication(ToReplication::Recorded(std::mem::take(&mut self.recorded)));
        }
    }
}
