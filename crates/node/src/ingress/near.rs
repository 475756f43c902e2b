//! Whether this node reaches the peers on the link itself, once something is known to be wrong (I14).
//!
//! A gateway that answers, and most nodes' probes, may be on one side of a cut, and those peers on the
//! other. So each node then asks for them. One that none answers, and that has no other peers to serve,
//! is *isolated*. One answer is enough, so no peer can have another's session moved by keeping silent.

use std::net::IpAddr;

/// Time for four questions to a lone peer. Ticks are counted, so that our own pauses prove nothing.
const ISOLATED_AFTER: usize = 16;

#[derive(Default)]
pub(super) struct NearPeers {
    /// Those that are being asked for, in order.
    peers: Vec<IpAddr>,
    /// The last that was heard, which is asked for again before any other.
    witness: Option<IpAddr>,
    silent_ticks: usize,
    turn: usize,
}

impl NearPeers {
    pub(super) fn hear(&mut self, peer: IpAddr) {
        if self.peers.binary_search(&peer).is_ok() {
            (self.witness, self.silent_ticks) = (Some(peer), 0);
        }
    }

    /// Takes the peers that matter now, if any. Returns the one to ask for.
    pub(super) fn tick(&mut self, mut peers: Vec<IpAddr>) -> Option<IpAddr> {
        peers.sort_unstable();
        peers.dedup();
        if peers.is_empty() {
            *self = NearPeers::default();
            return None;
        }
        (self.peers, self.turn) = (peers, self.turn + 1);
        self.silent_ticks += 1;
        // Another gets every second turn once the witness has missed a question.
        let is_its_turn = self.silent_ticks <= ISOLATED_AFTER / 3 || self.turn.is_multiple_of(2);
        let next = self.peers[self.turn / 2 % self.peers.len()];
        Some(self.witness.filter(|_| is_its_turn).unwrap_or(next))
    }

    pub(super) fn is_isolated(&self) -> bool {
        self.silent_ticks >= ISOLATED_AFTER
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_isolated_only_while_none_of_its_peers_answers() {
        let peers = Vec::from_iter((0..200).map(|it| IpAddr::from([10, 0, 0, it])));
        let mut near = NearPeers::default();
        let mut run = |peers: &[IpAddr], answering: &[IpAddr], ticks| {
            let tick = |_| {
                let asked = near.tick(peers.to_vec());
                near.hear(IpAddr::from([10, 0, 1, 1]));
                (asked.into_iter().filter(|it| answering.contains(it)))
                    .for_each(|it| near.hear(it));
                near.is_isolated()
            };
            (0..ticks).map(tick).filter(|&it| it).count()
        };
        assert_eq!(run(&peers, &peers[3..4], 1000), 0);
        assert_eq!(run(&peers, &peers[4..], 1000), 0);
        assert_eq!(run(&peers, &[], ISOLATED_AFTER), 1);
        assert_eq!(run(&peers, &peers, 1), 0);
        assert_eq!(run(&[], &[], 1000), 0);
    }
}
