//! What the kernel is told, so that it can sort frames into queues.

use std::net::IpAddr;
use std::sync::Arc;

use cluster::SlotId;
use config::Config;

use crate::directory::{Flow, Listing};
use crate::segments::Trust;

/// All that a runtime needs in order to sort frames before the worker sees them.
#[derive(Clone)]
pub struct FilterSpec {
    /// The configuration in force.
    pub config: Arc<Config>,
    /// This node's gateways.
    pub gateways: Vec<IpAddr>,
    /// The secret with which every probe for this node begins.
    pub probe_mark: u32,
    /// The same for all our BFD discriminators.
    pub bfd_mark: u8,
    /// The secret by which an answer to our SYN or SYN-ACK is known, and for a while the one before it.
    pub tag_keys: [tcp::TagKey; 2],
    /// The addresses that most of a flood comes from.
    pub noisy: Vec<IpAddr>,
    /// Where frames are forwarded to.
    pub forwarding_table: super::ForwardingTable,
    /// The slots whose sessions are here.
    pub own_slots: Vec<SlotId>,
    /// The flooded connections that get the most frames with the right numbers, in rising order.
    pub loud: Vec<Flow>,
    pub(super) listings: Vec<Arc<Listing>>,
}

impl FilterSpec {
    /// Every connection of the cluster.
    pub fn flows(&self) -> impl Iterator<Item = (Flow, Trust)> {
        let flows = self.listings.iter().flat_map(|listing| &listing.flows);
        flows.map(|(&flow, &trust)| (flow, trust))
    }
}
