//! The VIPs that this node holds: the VIPs or ECMP next hops for which it answers ARP and neighbour
//! discovery. To *announce* one is to send a gratuitous ARP or an unsolicited neighbour advertisement.
//!
//! A VIP that has just moved is announced at once and then in a quick burst, since every lost
//! announcement prolongs an outage. It is then repeated a few times a second for as long as it is
//! held, which undoes whatever a former holder said as it woke from a pause.
//!
//! A holder that is cut off from the other nodes keeps its VIPs until its lease ends, and would
//! steal them back from its successor with every repeat. So it skips them while it is in doubt.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use crate::frame::{Frame, Hop, Mac};
use crate::{arp, ndp};

/// The gap between announcements doubles from the first to the steady one.
const FIRST_GAP: Duration = Duration::from_millis(5);
const STEADY_GAP: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug)]
struct Vip {
    address: IpAddr,
    announce_at: Instant,
    gap: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct Vips(Vec<Vip>);

/// Tells one `peer` on the link, at the MAC `to`, that `address` is at `from`. Both are of one IP version.
pub fn claim([from, to]: [Mac; 2], address: IpAddr, peer: IpAddr) -> Option<Frame> {
    let hop = Hop { from, to };
    match (address, peer) {
        (IpAddr::V4(address), IpAddr::V4(peer)) => Some(arp::answer(hop, address, peer)),
        (IpAddr::V6(address), IpAddr::V6(peer)) => Some(ndp::answer(hop, address, peer)),
        _ => None,
    }
}

impl Vips {
    /// VIPs that were held already keep their schedule. Returns whether any was given up.
    pub(crate) fn hold(&mut self, addresses: &[IpAddr], now: Instant) -> bool {
        let before = self.0.len();
        self.0.retain(|vip| addresses.contains(&vip.address));
        let gave_up = self.0.len() < before;
        for &address in addresses {
            if !self.holds(address) {
                self.0.push(Vip {
                    address,
                    announce_at: now,
                    gap: FIRST_GAP,
                });
            }
        }
        gave_up
    }

    pub(crate) fn holds(&self, address: IpAddr) -> bool {
        self.0.iter().any(|vip| vip.address == address)
    }

    /// A VIP that is due to be announced.
    pub(crate) fn poll_announcement(&mut self, in_doubt: bool, now: Instant) -> Option<IpAddr> {
        for vip in &mut self.0 {
            if in_doubt && vip.gap == STEADY_GAP && now >= vip.announce_at {
                vip.announce_at = now + STEADY_GAP;
            }
        }
        let vip = self.0.iter_mut().find(|vip| now >= vip.announce_at)?;
        vip.announce_at = now + vip.gap;
        vip.gap = (vip.gap * 2).min(STEADY_GAP);
        Some(vip.address)
    }

    pub(crate) fn deadline(&self) -> Option<Instant> {
        self.0.iter().map(|vip| vip.announce_at).min()
    }
}
