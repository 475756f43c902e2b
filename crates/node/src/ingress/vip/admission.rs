//! What an ingress node lets through of the packets that belong to no trusted connection.
//!
//! A peer's address is easily forged, and a range has addresses that nobody uses. So such packets
//! go on to their owner only at a limited rate, and each kind has its own, since a flood of SYNs
//! draws a flood of resets. A SYN beyond the limit is not lost: the ingress node answers it with a cookie.
//! Nor does the real peer compete with a blind flood in its name, since it knows our numbers.

use std::time::{Duration, Instant};

use config::Mode;
use tcp::Flags;
use wire::Inbound;

use super::Directory;
use super::flooded::Flooded;
use super::policer::Policer;
use crate::directory::Flow;

const SYNS_PER_S: u32 = 5_000;
const RESETS_PER_S: u32 = 5_000;
/// Under `routed` they share the links between nodes with the journals.
const ROUTED_BYTES_PER_S: u32 = 1 << 20;
const LINK_BYTES_PER_S: u32 = 8 << 20;

pub(super) struct Admission {
    syns: Policer,
    resets: Policer,
    expected: Policer,
    segments: Policer,
    errors: Policer,
    pub(super) flooded: Flooded,
}

impl Admission {
    pub(super) fn new(secret: u64, now: Instant) -> Admission {
        Admission {
            syns: Policer::new(secret, now),
            resets: Policer::new(secret, now),
            expected: Policer::new(secret, now),
            segments: Policer::new(secret, now),
            errors: Policer::new(secret, now),
            flooded: Flooded::new(now),
        }
    }

    /// Whether the owner is to see this packet, which came in a frame of so many bytes.
    pub(super) fn admits(
        &mut self,
        inbound: &Inbound<'_>,
        bytes: usize,
        directory: &Directory,
        mode: Mode,
        now: Instant,
    ) -> bool {
        let bytes_per_s = match mode {
            Mode::Link => LINK_BYTES_PER_S,
            Mode::Routed => ROUTED_BYTES_PER_S,
        };
        let second = Duration::from_secs(1);
        let by_size = second * bytes as u32 / bytes_per_s;
        let (policer, cost) = match inbound {
            Inbound::TooBig(_) => (&mut self.errors, by_size),
            Inbound::Tcp(it) if it.segment.is_syn() => {
                (&mut self.syns, by_size.max(second / SYNS_PER_S))
            }
            Inbound::Tcp(it) if it.segment.flags.contains(Flags::RST) => {
                (&mut self.resets, by_size.max(second / RESETS_PER_S))
            }
            Inbound::Tcp(it) if directory.expects(&it.segment) => {
                let flow = Flow::new(it.segment.dst, it.segment.src);
                match self.flooded.admits(flow, by_size, now) {
                    Some(is_admitted) => return is_admitted,
                    None => (&mut self.expected, by_size),
                }
            }
            Inbound::Tcp(_) => (&mut self.segments, by_size),
        };
        policer.admits(inbound.peer(), cost, now)
    }
}
