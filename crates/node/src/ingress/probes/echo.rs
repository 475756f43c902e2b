//! Echoes show that a gateway forwards although it has missed an ARP request (I14).
//!
//! A router answers ARP from its control plane, which is policed and pauses in a switchover. An echo
//! takes its data plane: through the gateway to an ingress address, and from that address's holder
//! straight back across the segment. So it tests this node's port in both directions, as ARP does.

use std::collections::VecDeque;
use std::net::IpAddr;

use wire::Mac;

use super::stamp::Stamp;
use super::{ECHO_REPLY, ECHO_REQUEST, Probe, Prober};
use crate::view::View;

/// An echo that takes longer says too little about the present.
const LIFETIME_TICKS: usize = 4;

/// The echoes that have yet to return.
#[derive(Default)]
pub(super) struct Echoes {
    last_number: u64,
    pending: VecDeque<Pending>,
}

struct Pending {
    number: u64,
    gateway: IpAddr,
    sent_tick: usize,
}

/// What to do about an echo that has arrived.
pub(crate) enum Echo {
    /// It is another node's, and is answered with this.
    Requested(Probe),
    /// It is ours, and this gateway has forwarded it.
    Returned(IpAddr),
}

impl Prober {
    /// An echo through a gateway. There is none while no ingress address of its IP version has a known holder.
    pub(crate) fn echo(&mut self, (gateway, mac): (IpAddr, Mac), view: &View) -> Option<Probe> {
        let (ip, number) = (usize::from(gateway.is_ipv6()), self.echoes.last_number + 1);
        let (dst, key, data_path) = match self.vips[ip] {
            Some(own) => (own, self.keeper.key, ECHO_REPLY),
            None if self.fabric.is_some() => return None,
            None => {
                let others = self.others.values();
                let holders = Vec::from_iter(others.filter_map(|it| it.vips[ip].zip(it.known)));
                let &(vip, (key, _)) = holders.get(self.ticks % holders.len().max(1))?;
                (vip, key, ECHO_REQUEST)
            }
        };
        let from = view.me;
        let body = key.sign(
            Stamp {
                from,
                data_path,
                number,
            },
            self.tenure?,
        );
        self.echoes.last_number = number;
        self.echoes.pending.push_back(Pending {
            number,
            gateway,
            sent_tick: self.ticks,
        });
        Some(small_probe(mac, dst, body))
    }

    pub(super) fn expire_echoes(&mut self) {
        (self.echoes.pending).retain(|it| self.ticks < it.sent_tick + LIFETIME_TICKS);
    }

    /// Takes a probe for `dst`. None unless it is a genuine echo that has not come before.
    pub(crate) fn handle_echo(&mut self, body: &[u8], dst: IpAddr, view: &View) -> Option<Echo> {
        let stamp = self.keeper.key.verify(body, |id| view.map.tenure(id))?;
        match stamp.data_path {
            ECHO_REPLY => {
                let pending = &mut self.echoes.pending;
                let at = pending.iter().position(|it| it.number == stamp.number)?;
                Some(Echo::Returned(pending.remove(at)?.gateway))
            }
            ECHO_REQUEST => {
                let sender = self.others.get_mut(&stamp.from)?;
                (sender.last_echo < stamp.number).then_some(())?;
                sender.last_echo = stamp.number;
                let reply = Stamp {
                    from: view.me,
                    data_path: ECHO_REPLY,
                    number: stamp.number,
                };
                Some(Echo::Requested(small_probe(
                    Mac(view.map.nodes.get(&stamp.from)?.mac),
                    view.config.router.address_for(dst)?,
                    sender.known?.0.sign(reply, self.tenure?),
                )))
            }
            _ => None,
        }
    }
}

fn small_probe(to: Mac, dst: IpAddr, body: Vec<u8>) -> Probe {
    Probe {
        to: Some(to),
        dst,
        mtu: 0,
        body,
    }
}
