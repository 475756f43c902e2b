//! Peers on the link itself that a cut of the segment has parted from the router, and so from the ingress node (I14).
//!
//! The nodes on their side have lost the gateway, and with it their sessions and ingress addresses. When such a peer's
//! session stalls, they ask for the peer. One that is answered tells that peer alone that it has the service address,
//! and tunnels its packets to the owner. Once the cut is repaired, the ingress node's announcements undo that.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Instant;

use wire::{Frame, Mac};

use crate::clock::IN_FLIGHT;

#[derive(Default)]
pub(super) struct Stranded {
    /// The stalled peers that have been asked for, and until when an answer counts.
    asked: BTreeMap<IpAddr, Instant>,
    claims: Vec<Frame>,
}

impl Stranded {
    pub(super) fn note_question(&mut self, peer: IpAddr, now: Instant) {
        self.asked.insert(peer, now + IN_FLIGHT);
    }

    /// `macs` are this node's and the peer's.
    pub(super) fn handle_answer(&mut self, peer: IpAddr, macs: [Mac; 2], service: IpAddr) {
        if self.asked.remove(&peer).is_some() {
            self.claims.extend(wire::claim(macs, service, peer));
        }
    }

    pub(super) fn poll_frame(&mut self) -> Option<Frame> {
        self.claims.pop()
    }

    pub(super) fn tick(&mut self, is_leased: bool, now: Instant) {
        self.asked.retain(|_, until| now < *until);
        self.claims.retain(|_| is_leased);
    }
}
