//! ACK pauses: for a moment no node acknowledges the routes of some peers, or of any.
//!
//! A withdraw barrier proves nothing of a route that changes while it runs (I8), so a peer could keep
//! another's route alive by changing it faster than that. A shard's owner then asks for an ACK pause, in which
//! a barrier must come out quiet. No answer rests on an ACK pause: one that leaks or runs out only costs time.
//!
//! Input waits where it waits for credit, and all that we send goes on. A held session does not end
//! by its FIN, its reset or a timer until the ACK pause is over.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Whom {
    /// Those who have caused it pay for it, if that will do (I11).
    Peers(BTreeSet<IpAddr>),
    All,
}

/// What one node asks of all. It is a lease, so a node that falls silent holds nobody for longer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AckPause {
    pub(crate) whom: Whom,
    pub(crate) length: Duration,
}

/// The ACK pauses that a node keeps, each with its end.
#[derive(Clone, Default)]
pub(crate) struct Held(pub(crate) Vec<(Whom, Instant)>);

impl Held {
    pub(crate) fn is_running(&self, now: Instant) -> bool {
        self.0.iter().any(|&(_, until)| now < until)
    }

    pub(crate) fn includes(&self, peer: IpAddr, now: Instant) -> bool {
        let mut running = self.0.iter().filter(|&&(_, until)| now < until);
        running.any(|(whom, _)| match whom {
            Whom::Peers(peers) => peers.contains(&peer),
            Whom::All => true,
        })
    }
}
