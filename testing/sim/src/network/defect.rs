//! A partial fault of nodes' ports towards the peers. ARP and neighbour discovery always pass.

use std::net::IpAddr;

use bytes::Bytes;

use super::frame::{self, Mac};
use crate::time::Dice;

/// Which frames it concerns.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Scope {
    All,
    Ipv4,
    Ipv6,
    /// Those that this node or router sends, or that are for it.
    With(Mac),
    /// This peer's.
    Flow(IpAddr),
    /// The same, also on their way from the router to a VIP.
    FlowToVip(IpAddr),
    /// Every peer's, as under a wrong ACL. Probes pass.
    #[cfg(test)]
    Peers,
    /// All of IPv6, and this peer's on their way to a VIP.
    #[cfg(test)]
    Ipv6And(IpAddr),
}

#[derive(Clone, Debug)]
pub(crate) struct Defect {
    pub(crate) nodes: Vec<usize>,
    pub(crate) outward: bool,
    pub(crate) inward: bool,
    pub(crate) scope: Scope,
    /// Packets up to this size pass.
    pub(crate) over: usize,
    pub(crate) percent: usize,
}

impl Defect {
    /// Whether a frame is lost as it leaves `node`, or else as it arrives there.
    pub(crate) fn drops(
        &self,
        node: usize,
        is_leaving: bool,
        frame: &Bytes,
        dice: &mut Dice,
    ) -> bool {
        let is_hit = if is_leaving {
            self.outward
        } else {
            self.inward
        };
        if !is_hit || !self.nodes.contains(&node) {
            return false;
        }
        if let Some(frame::Contents::Discovery(_)) = frame::parse(frame) {
            return false;
        }
        let (macs, ends) = (frame::macs(frame), frame::addresses(frame));
        let is_in_scope = match self.scope {
            Scope::All => true,
            Scope::Ipv4 => ends.is_some_and(|[from, _]| from.is_ipv4()),
            Scope::Ipv6 => ends.is_some_and(|[from, _]| from.is_ipv6()),
            Scope::With(mac) => macs.contains(&mac),
            Scope::FlowToVip(peer) => ends.is_some_and(|it| it.contains(&peer)),
            #[cfg(test)]
            Scope::Peers => matches!(frame::parse(frame), Some(frame::Contents::Tcp(_))),
            #[cfg(test)]
            Scope::Ipv6And(peer) => ends.is_some_and(|it| it[0].is_ipv6() || it.contains(&peer)),
            Scope::Flow(peer) => {
                macs[1] != super::router::MAC && ends.is_some_and(|it| it.contains(&peer))
            }
        };
        is_in_scope && frame::packet_bytes(frame) > self.over && dice.percent(self.percent)
    }
}
