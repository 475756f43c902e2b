//! A peer's multihop BFD (RFC 5883), which begins and ends with its BGP session, as on BIRD.

use super::{Peer, Surroundings};
use crate::time::{Time, millis};

/// As the manual recommends.
const TIMERS: bfd::Timers = bfd::Timers::symmetric(millis(100), 3);

/// Whether a peer's BFD shares the fate of its control plane, which its C bit says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BfdFate {
    Shared,
    Independent,
}

impl Peer {
    pub(super) fn start_bfd(&mut self, at: &mut Surroundings) {
        if let Some(session) = &mut self.session {
            let start = |_| bfd::Session::new(TIMERS, at.dice.any());
            session.bfd = self.profile.extras.bfd.map(start);
        }
    }

    fn bfd(&self) -> Option<&bfd::Session> {
        self.session.as_ref()?.bfd.as_ref()
    }

    /// What it would now answer to a poll.
    #[cfg(test)]
    pub(crate) fn bfd_final(&self, now: Time) -> Option<bfd::Packet> {
        let mut bfd = self.bfd()?.clone();
        let poll = bfd::Packet {
            is_poll: true,
            ..bfd.heard()?.0
        };
        bfd.handle_packet(poll, self.clock + now);
        bfd.poll_packet(self.clock + now)
    }

    pub(crate) fn is_bfd_up(&self) -> bool {
        self.bfd().is_some_and(|it| it.state() == bfd::State::Up)
    }

    pub(crate) fn handle_bfd(&mut self, packet: bfd::Packet, now: Time) {
        if let Some(bfd) = self.session.as_mut().and_then(|it| it.bfd.as_mut()) {
            bfd.handle_packet(packet, self.clock + now);
        }
    }

    /// Sends what is due. The error is why the BGP session is over.
    pub(super) fn run_bfd(&mut self, at: &mut Surroundings) -> Result<(), String> {
        let Some(bfd) = self.session.as_mut().and_then(|it| it.bfd.as_mut()) else {
            return Ok(());
        };
        while let Some(mut packet) = bfd.poll_transmit(self.clock + at.now) {
            packet.is_independent = self.profile.extras.bfd == Some(BfdFate::Independent);
            at.bfd_out.push(packet);
        }
        match (bfd.poll_failure(), bfd.heard()) {
            (false, _) => Ok(()),
            (true, Some(_)) => Err("the cluster's BFD says Down".into()),
            (true, None) => Err("the cluster's BFD is silent".into()),
        }
    }

    pub(super) fn bfd_deadline(&self) -> Option<Time> {
        Some(self.bfd()?.deadline()? - self.clock)
    }
}
