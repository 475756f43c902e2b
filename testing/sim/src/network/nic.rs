//! A node's NIC, when its speed matters. All that the node sends waits in one queue.

use std::{collections::VecDeque, time::Duration};

use node::Forwarder;

use crate::time::{Time, seconds};

/// What a message costs beyond its bytes: its length, TLS, TCP and IP.
const OVERHEAD_BYTES: usize = 80;

/// Packets for peers are dropped beyond this. Messages for other nodes must never get so far.
pub(crate) const LONGEST_QUEUE: Duration = seconds(1);

#[derive(Clone, Default)]
pub(crate) struct Nic {
    /// None if it takes no time.
    pub(crate) mbit_s: Option<u64>,
    /// Packets for peers leave through it too.
    pub(crate) serves_peers: bool,
    busy_until: Time,
    /// The forwarded frames in the queue: when each leaves, and its bytes.
    forwarded: VecDeque<(Time, usize)>,
}

impl Nic {
    /// When so many bytes have left, if they are queued now.
    pub(crate) fn send(&mut self, bytes: usize, now: Time) -> Time {
        let bits = (bytes + OVERHEAD_BYTES) as u64 * 8;
        let takes = self.mbit_s.map_or(0, |mbit_s| bits * 1000 / mbit_s);
        self.busy_until = self.busy_until.max(now) + Duration::from_nanos(takes);
        self.busy_until
    }

    /// Like `send`, through the forwarder's socket, which refuses a frame while its buffer is full.
    /// The program tries such a frame again for a moment. Here it is lost at once.
    pub(crate) fn forward(&mut self, bytes: usize, now: Time) -> Option<Time> {
        self.forwarded.retain(|&(leaves, _)| leaves > now);
        let waiting: usize = self.forwarded.iter().map(|it| it.1).sum();
        (waiting < Forwarder::MOST_BYTES_IN_NIC).then(|| {
            let leaves = self.send(bytes, now);
            self.forwarded.push_back((leaves, bytes));
            leaves
        })
    }

    pub(crate) fn queue(&self, now: Time) -> Duration {
        self.busy_until.saturating_sub(now)
    }
}
