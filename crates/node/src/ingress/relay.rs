//! What the nodes' steering stages tell each other, on a lane that may drop it.

use std::net::IpAddr;

use bytes::Bytes;
use cluster::Tenure;
use serde::{Deserialize, Serialize};

use super::probes::{Notice, Report};
use super::redirects::Subnet;

/// `B` is a frame, with its virtio header.
#[derive(Serialize, Deserialize)]
pub(crate) enum Relayed<B> {
    /// A peer's packet, for the owner of its session.
    Inbound(B),
    /// A packet for a peer that does not answer its owner, with the owner's tenure when it was made.
    Outbound(Tenure, B),
    /// From its owner to the ingress nodes: this peer's packets may not be getting across the segment.
    Stalled(IpAddr),
    Notice(Notice),
    Report(Report),
    /// It follows some packets, and asks for an `Echo` with its number.
    Mark(u64),
    Echo(u64),
    /// From its owner to one ingress node or rack: this peer's packets do not come, despite the relays.
    Silent(IpAddr),
    /// They do, after all.
    Answered(IpAddr),
    /// Like `Silent`, but it seems alive: its ACKs come, or it was heard until the rack came back.
    Missing(IpAddr),
    /// Like `Silent`, but its session ends unless the rack is tried now.
    Expiring(IpAddr),
    /// To the nodes whose ingress has failed over: this silent peer is heard now that it has.
    HeardElsewhere(IpAddr),
    Bfd(super::bfd::BfdMessage),
    /// Peers of the sender's own subnet come in by it, and may be redirected to it.
    Subnet(Subnet),
}

/// A frame is not copied byte by byte: it follows its message, which holds `()` in its place.
impl<'a> Relayed<&'a [u8]> {
    pub(crate) fn encode(self) -> Bytes {
        let (head, frame): (_, &[u8]) = match self {
            Relayed::Inbound(frame) => (Relayed::Inbound(()), frame),
            Relayed::Outbound(tenure, frame) => (Relayed::Outbound(tenure, ()), frame),
            Relayed::Stalled(peer) => (Relayed::Stalled(peer), &[]),
            Relayed::Notice(notice) => (Relayed::Notice(notice), &[]),
            Relayed::Report(report) => (Relayed::Report(report), &[]),
            Relayed::Mark(mark) => (Relayed::Mark(mark), &[]),
            Relayed::Echo(mark) => (Relayed::Echo(mark), &[]),
            Relayed::Silent(peer) => (Relayed::Silent(peer), &[]),
            Relayed::Answered(peer) => (Relayed::Answered(peer), &[]),
            Relayed::Missing(peer) => (Relayed::Missing(peer), &[]),
            Relayed::Expiring(peer) => (Relayed::Expiring(peer), &[]),
            Relayed::Subnet(subnet) => (Relayed::Subnet(subnet), &[]),
            Relayed::Bfd(message) => (Relayed::Bfd(message), &[]),
            Relayed::HeardElsewhere(peer) => (Relayed::HeardElsewhere(peer), &[]),
        };
        let bytes = postcard::to_extend(&head, Vec::with_capacity(1 + frame.len()));
        let mut bytes = bytes.expect("a vector takes any message");
        bytes.extend_from_slice(frame);
        bytes.into()
    }

    pub(crate) fn decode(bytes: &'a [u8]) -> Option<Self> {
        Some(match postcard::take_from_bytes(bytes).ok()? {
            (Relayed::Inbound(()), frame) => Relayed::Inbound(frame),
            (Relayed::Outbound(tenure, ()), frame) => Relayed::Outbound(tenure, frame),
            (Relayed::Stalled(peer), _) => Relayed::Stalled(peer),
            (Relayed::Notice(notice), _) => Relayed::Notice(notice),
            (Relayed::Report(report), _) => Relayed::Report(report),
            (Relayed::Mark(mark), _) => Relayed::Mark(mark),
            (Relayed::Echo(mark), _) => Relayed::Echo(mark),
            (Relayed::Silent(peer), _) => Relayed::Silent(peer),
            (Relayed::Answered(peer), _) => Relayed::Answered(peer),
            (Relayed::Missing(peer), _) => Relayed::Missing(peer),
            (Relayed::Expiring(peer), _) => Relayed::Expiring(peer),
            (Relayed::Subnet(subnet), _) => Relayed::Subnet(subnet),
            (Relayed::Bfd(message), _) => Relayed::Bfd(message),
            (Relayed::HeardElsewhere(peer), _) => Relayed::HeardElsewhere(peer),
        })
    }
}
